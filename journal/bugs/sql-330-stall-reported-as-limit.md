# A stalled store is reported as the statement's limit (sql-330, fixed)

- **Found by:** seed 920187 of the simulation. An earlier seed with this symptom had not been traced.
- **Symptom:** A write of one row got 413 `LIMIT_EXCEEDED`, which tells the client not to repeat it, while the store was slow.
- **Cause:** Only the last page read counted as a stall. If a stalled read returned shortly before the timeout, the next one failed after a short wait.
- **Fix:** The statement's longest wait for a page counts.
- **Tests:** `ColdWrite.TimeoutShortlyAfterAStalledReadIsRetried`.
