# A slow wall clock shortened the retention period

**Found by.** The review of the project's own records, which reproduced it.

**How it showed.** With the primary's clock 11 minutes behind and a period of 10, a fresh restore point and a fresh deletion had expired.

**Cause.** They were dated with one node's clock, and expired by the store's.

**Fix.** `CommitClock` dates them with the later of the node's and the store's clock. It advances the last reading of the store's by the monotonic
clock, so a later step of the wall clock has no effect either.

**Tests.** `tests/regressions/restore/slow-clock-keeps-retention.js`.

**Cost.** One LIST at start and one per minute on each node. If the store's clock leads, commit times follow it.
