# A large commit delays the replicas of other databases (core-74)

- **Found by:** the independent check of the core.
- **Symptom:** On a peer link of 2 MB/s, one database commits 6 MB every 2 s. The replica of an unwritten database on the same two nodes serves about 20 of 100 reads with a bound of 500 ms.
  The others are forwarded, so no answer is wrong. With commits of 100 KB at the same byte rate, it serves all.
- **Cause (from reading):** `Subscription::TakeNextUpdate` sends at least one whole record, of up to 8 MiB, whatever the window. Probe replies wait behind it on the shared channel.
- **Fix:** A record above 512 KiB is sent in fragments, within the window. See [large peer messages](../large-peer-messages.md).
- **Test:** `freshness/large-commit-delays-no-other-replica.slow.js`.
