# A replica without store access cancelled a slow forwarded read (sql-74)

- **Found by:** the independent check of the fix of sql-70.
- **Symptom:** A read of 20 s that needs a stale index and an uncached page got 503 after 70 s, although the primary was healthy. 0.2.0 answers it.
- **Cause:** Since the fix of sql-63, `TryForwardRead` cancelled at `request_timeout`. The replica then retried its store until `read_statement_timeout`.
- **Fix:** The forward stays open. After each `request_timeout` the replica scans its cached pages, and fetches missing ones in the background. It cancels the forward only when a scan has answered.
- **Cost:** If the primary has lost its store, a cold replica answers after at least 20 s instead of 10 s. An answer of the primary waits for a scan that is running. The fix caused [sql-112](sql-112-replica-cannot-scan-beyond-cache.md).
- **Tests:** the two scripts `sql-74`.
