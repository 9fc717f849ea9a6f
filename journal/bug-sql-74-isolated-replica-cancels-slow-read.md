# A replica without store access cancels a slow forwarded read (sql-74, open)

- **Found by:** the independent check of the fix of sql-70.
- **Symptom:** A read of 20 s that needs a stale index and an uncached page gets 503 after 70 s, although the primary is healthy. 0.2.0 answers it.
- **Cause:** Since the fix of sql-63, `TryForwardRead` cancels at `request_timeout`. The replica then retries its store until `read_statement_timeout`.
- **Fix:** None was attempted. The timeout stays, because without it every indexed read hangs while the primary has lost its store.
- **Tests:** `tests/regressions/open/sql-74-*.js`.
