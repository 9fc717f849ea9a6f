# Stalled flushes take a node to the usage at which it refuses reads (core-40, open)

- **Found by:** the independent check of the fixes of stress-30 and stress-31.
- **Symptom:** While the bucket refuses PUTs, a node with 256 MiB and 25 unflushed databases stays at 235 MiB, and answers every query with 429. With 1 GiB, it refuses reads of 2 MB.
- **Cause:** Those fixes admit small flushes up to 90% of `memory_limit`, and a stalled flush keeps its buffers.
- **Fix:** None was tried. A flush would have to free its buffers between attempts. The fixes were kept: without them, one database's stalled flush stops
  all the others, and `89ab3ce` reaches 416 MiB in this outage.
- **Tests:** `tests/regressions/open/core-40-*.js`.
