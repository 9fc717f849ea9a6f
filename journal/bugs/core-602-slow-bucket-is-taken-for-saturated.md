# A slow bucket was paced like a saturated one (core-602, core-603, core-604, ops-602, ops-603)

- **Found by:** two independent testers (models), before 0.5.0. No release had it.
- **Symptom:** On a bucket that became 300 to 600 ms slower, or whose PUTs were always 400 ms slower than its GETs, reads from other regions, exports, imports and backups got 429 or stalled.
- **Cause:** `LoadShedder` took all latency above the fastest request of 5 to 10 minutes for a queue, and never checked whether sending less shortened it.
- **Fix:** Reads and writes have separate baselines, and a delay that outlasts the lowest rate becomes part of them. See [slow or saturated](../store-overload.md#slow-or-saturated).
- **Second fix:** a substitute's reads were still paced until that adoption, and one of three runs failed 3 of 300 lookups. Now [only prefetches and replicas' packs are optional](../store-recovery.md#what-the-shedder-paces).
- **Tests:** `store.LoadShedderTest.*`, `store.OptionalRequestTest.*`, and `store/slow-remote-bucket-serves-reads`, `slow-store-serves-replica-without-primary`, `slow-writes-allow-transfers`, `slower-bucket-serves-remote-scan` and `slower-bucket-allows-backup-and-export`.
  `LastingLatencyBecomesTheBaseline` required the pacing to last for a minute, which was the bug, and is replaced.
