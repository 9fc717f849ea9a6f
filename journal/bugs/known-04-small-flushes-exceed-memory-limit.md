# Concurrent small flushes exceeded memory_limit

- **Found by:** variations of the load of [known-04](known-04-cold-scans-exceed-memory-limit.md), whose peak varied between 235 and 254 of 256 MiB.
- **Symptom:** With a faster store, that load reached 264 MiB in one of four runs. With only its writes, and pauses, it reached 301 MiB.
  Sixty databases with log tails of 1.5 MB that slept at once took the node from 189 to 509 MiB.
- **Wrong guess:** The unreserved first MiB of each request. Transactions, one CPU, 8 threads and pauses of the node or the store all stayed below 250 MiB.
- **Cause:** A flush or compaction of under 4 MiB, and the rewrite of a working set pack, needed no permit. A node that lacks memory puts up to 256 databases to sleep at once,
  and each holds several copies of its tail until its PUT ends. The peak of 301 MiB coincided with 38 such sleeps.
- **Fix:** These transfers count three times their size. Above 78% of the limit, flushes get 1/32 of it, and compactions and packs 1/128 each. They wait in arrival order, and one of each kind always runs.
- **Results:** The sixty sleeps peak at 194 MiB, and the writes at 239 to 243 (7 runs).
- **Cost:** Above 78%, sleeps, hand-offs and forks wait for other flushes, and a pack that has waited for 8 s is not rewritten.
  With the `s3` profile, the overloaded node completed about 25 of those writes per second instead of 37.
- **Limits:** The first MiB of a request is still checked and not reserved. With only scans, the peak was 247 MiB.
- **Tests:** `memory/small-flushes-fit-limit.slow.js` and `TransferLimitsTest.SmallTransfer*`.
