# One stalled small flush blocked all others (stress-30)

- **Found by:** the independent stress check. It is a regression of the fix of [known-04](known-04-small-flushes-exceed-memory-limit.md).
- **Symptom:** The store refused the layer PUTs of one database, and a burst of writes took the node above 78% of its memory limit. The idle node stayed at 418 of 512 MiB, refused large writes, and could put no database to sleep.
- **Cause:** The flush kept its permit while it retried, and that filled the share of small flushes. The others waited for a usage below 78%, which only they could cause.
- **Fix:** A small flush, compaction or pack rewrite that has run for 2 s does not count towards its share while the usage is below 90%.
  Without that condition, an outage of the whole store would admit another share every 2 s, without a bound.
- **Cost:** During such an outage, stalled transfers could take the node to 90% plus their share, until the fix of [core-40](core-40-stalled-flushes-stop-all-queries.md). Each full share of stalled transfers delays the queue by 2 s.
- **Limits:** Above 90%, a stalled flush that fills the share still blocks the others until its PUT succeeds or times out after 120 s. Large writes are refused from 85%.
- **Tests:** `memory/stalled-flush-blocks-no-other.slow.js`, `memory/stalled-bucket-blocks-no-other-flush.slow.js` and `TransferLimitsTest.StalledSmallTransfers*`.
