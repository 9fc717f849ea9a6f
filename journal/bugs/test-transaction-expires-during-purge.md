# The script of ops-34 assumed that a purge takes under 5 s

- **Found by:** a run of eight scripts at a time on four loaded cores.
- **Symptom:** The neighbor's COMMIT got `STREAM_EXPIRED`, although no stream was fenced.
- **Cause:** The test was wrong. That transaction is idle while the purge reads about 900 log slots, and `idle_transaction_timeout` is 5 s.
- **Fix:** The script sets that timeout to 50 s. The workload and the verdict are unchanged.
- **Tests:** The script still fails on a build whose `ListRunningStreams` omits the previous stream.
