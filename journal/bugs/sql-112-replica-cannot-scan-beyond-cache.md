# A replica could not scan beyond its cache (sql-112)

- **Found by:** The independent check of the transaction fixes.
- **Symptom:** While the primary had no store, a read that needs a stale index got no answer if its table exceeded the replica's cache.
- **Cause:** Since the fix of [sql-74](sql-74-isolated-replica-cancels-slow-read.md), the scan read only cached pages.
- **Fix:** From the second attempt on, the scan fetches pages, unless the replica's heartbeat has stopped.
- **Cost:** It caused [sql-122](sql-122-replica-fetch-delays-primary-answer.md).
- **Tests:** The script of this id.
