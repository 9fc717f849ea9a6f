# Stalled flushes take a node to the usage at which it refuses reads (core-40)

- **Found by:** the independent check of the fixes of stress-30 and stress-31.
- **Symptom:** While the bucket refuses PUTs, a node with 256 MiB and 25 unflushed databases stays at 235 MiB, and answers every query with 429. With 1 GiB, it refuses reads of 2 MB.
- **Cause:** Those fixes admit small flushes up to 90% of `memory_limit`, and a stalled flush keeps its buffers.
- **Fix:** If a new transfer does not fit below 78%, only two shares of stalled transfers are exempt from the share.
  One that a later transfer has overtaken stays exempt, because the store then accepts other writes. That keeps the fix of stress-30 for many stalled databases.
- **Rejected:** Freeing a flush's buffers between attempts needs a short timeout, with which it could never finish on a slow link.
  A first version compared only the usage with 78%. It reached 211 MiB, and refused the large reads in 1 of 24 runs.
- **Results:** The node stays at 187 to 191 MiB (36 runs). The drain of stress-31 takes 20 to 24 s on a loaded machine, before and after.
- **Cost:** If three flushes of 3 MB stall on a node of 512 MiB near 78%, and no later one has finished, the others wait for their timeout of 120 s.
- **Limits:** A node that is above 78% when the outage begins still adds three shares, and can then refuse large reads.
- **Tests:** `memory/queries-survive-stalled-flushes.slow.js`, `TransferLimitsTest.StoreOutage*` and `TransferLimitsTest.StalledSmallTransfersDoNotCount*`.
