# A store that stopped fencing after the start went unnoticed (R2, partly open)

- **Found by:** the review of other systems' bugs. MinIO ignores conditions across a pool that is added later ([review-02](review-02-multi-pool-minio.md)), and older versions do without a read quorum.
- **Cause:** The store was checked only at start.
- **Fix:** Each node repeats the check of its bucket about every `store_check_interval` (15 minutes), unless the bucket is overloaded. After two defects in a row it drains and exits, as it would refuse to start. An outage or a timeout is no defect.
- **Cost:** About 290 PUTs per node and check, or 0.3 a second. With a check every second instead of every hour, four writers' commits took 46.9 ms against 48.3 ms at the median, and 117 ms at p99 in both (profile `standard`, 15 s). Two more runs with a check every second had a p99 of 109 and 150 ms on the same busy machine.
- **Rejected:** A check before each takeover, when fencing matters most. Every surviving node would send those requests at the moment of a failure, and it would still test other keys at another time than the seal.
- **Still open:** A defect that starts and ends between two checks, such as a short loss of the read quorum, and a takeover before the first check after a change. The store then answers both writers with 200, and each reads its own bytes until the other's arrive, so no client can exclude it.
- **Test:** `tests/regressions/store/node-exits-if-store-stops-fencing.js`.
- **Script of the remainder:** `open/R2`.
