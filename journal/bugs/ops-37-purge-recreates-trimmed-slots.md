# On MinIO, a purge re-created trimmed slots

**Found by.** The independent check of the purge.

**Symptom.** One purge's slow PUTs landed after a trim, with the rows of another database whose purge had returned.

**Cause.** MinIO accepts `If-Match` on a missing key.

**Fix.** After each rewrite, a purge reads the trim mark, and deletes the slot if it is below it.

**Tests.** `Purge.DeletesARewrittenSlotBelowTheTrimMark`. The reproduction on MinIO passed once with the fix, and is not kept: a hedge of a held PUT can land after the deletion.

**Cost and limits.** One more GET per rewritten slot. Such a slot exists until that deletion, or until garbage collection if the purging node stops first or a duplicate of its PUT lands later.

**A late duplicate** is erased by the second pass of the purge whose rows it has ([purge-jobs.md](../purge-jobs.md)): it was sent before that purge's first pass ended.
Test: `purge/second-pass-erases-recreated-slot.slow.js`.
