# Cold joins of one database make a small node refuse the others (stress-22, open)

- **Found by:** the independent check of the fix of known-04.
- **Symptom:** Beside 60 clients that join scattered rows of a 240 MB database, a node with 256 MiB answered 429 to 65, 123 and 167 of about 4,500 warm reads of another database.
  Without that fix, one run had 1,790 refusals and exceeded the limit, but three lighter loads that now cause 15 to 83 refusals had none.
- **Likely cause, not profiled:** Runahead's memory is not charged to its database. One run with `runahead = false` had no refusal.
- **Fix:** None was attempted. Speculation could stop at less resident memory than admission does.
- **Tests:** `tests/regressions/open/stress-22-*.js`.
