# Runahead slowed a VACUUM that exceeded the cache (sql-42)

- **Found by:** the independent check of SQL and storage.
- **Symptom:** With a cache of 8 MiB, a `VACUUM` of 60 MB held the write lock for about 100 s, against 6 to 12 s without runahead.
- **Cause:** While `VACUUM` overwrites the file, no pass finds a page, and [a statement that exceeds the cache](known-17-statement-larger-than-cache.md) did not read ahead.
  So each block was a serial miss, and most of them cloned 23 MB.
- **Fix:** After 32 such misses, only one miss in 32 starts a pass, and the others read 256 KiB ahead. Skipping the passes alone gave 29 s, and both gave 9 to 14 s.
- **Tests:** `tests/regressions/overload/vacuum-beyond-cache-finishes.slow.js` counts rounds and passes, because a ratio of durations depends on the machine's load.
- **Cost and limits:** In that state, a chain of random reads fetches up to 256 KiB per miss that it does not use.
