# A replica's fetch delays the primary's answer (sql-122, open)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** A replica that could not reach the home region's bucket answered a read after 80 s, although the primary had finished earlier. The answer was correct.
  It takes a stale index and a read that exceeds twice `request_timeout`.
- **Cause:** Since the [fix of sql-112](sql-112-replica-cannot-scan-beyond-cache.md), the replica's second scan fetches pages while its heartbeat works.
  The heartbeat goes to another bucket, so the scan retries until `read_statement_timeout`, and the primary's answer waits for it.
- **Fix:** None was tried. Undoing the fix of sql-112 would turn this delay into a failure of other reads. The primary's answer would have to interrupt the scan.
- **Test:** The script of this id in `tests/regressions/open`.
