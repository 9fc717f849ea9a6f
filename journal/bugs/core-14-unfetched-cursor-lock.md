# An unfetched cursor held the write lock for 60 s (core-14)

- **Found by:** the independent check of the core.
- **Symptom:** Other writes got 429.
- **Cause:** The sink always waited `stream_idle_timeout`.
- **Fix:** In a transaction or write it waits `idle_transaction_timeout` from each fetch.
- **Tests:** `tests/regressions/streams/unfetched-cursor-releases-write-lock.slow.js`.
- **Cost and limits:** A stalled HTTP cursor is still limited only by `http_io_timeout`.
