# Usage counters fell after a crash

**Found by.** The reproduction of the known issues.

**Symptom.** `rows_written` was 100 before a kill and 0 after it.

**Cause.** A status showed the owner's counters from memory.

**Fix.** The owner stores its totals before it answers, and the status takes them only from a manifest, so an owner of 0.2.0 cannot show unstored totals either. The first version waited up to 1.5 s behind a stalled flush, which slowed every status. It now shows the earlier totals during a flush.

**Tests.** The script `known-37`, and `Usage.TotalsThatAStatusHasShownSurviveACrash`.

**Cost and limits.** A PUT and a GET per status of a database whose totals have changed. Usage that no status has shown is still lost in a crash.
