# A cursor's query missed the cursor's own commit (sql-40)

- **Found by:** the independent check of SQL and storage.
- **Symptom:** After `BEGIN`, a read and another client's commit, a cursor of `UPDATE`, `COMMIT` and `SELECT` returned the value before its update.
- **Cause:** A cursor's reads share a snapshot until its next write begins. The move of a deferred transaction to the head, which is new in 0.3.0,
  takes a snapshot after that point.
- **Fix:** Every commit discards the shared snapshot.
- **Tests:** `tests/regressions/streams/cursor-sees-own-commit-after-lock-upgrade.js`.
- **Cost and limits:** None.
