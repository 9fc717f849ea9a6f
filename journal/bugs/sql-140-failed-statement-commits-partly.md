# A failed statement kept some of its changes (sql-140)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** After a `STRICT` type error or an error of a table function, `COMMIT` stored the earlier rows of the statement. A failed `REPLACE` deleted a row.
- **Cause:** SQLite opens a statement journal only if it expects both several writes and an error. It does not expect these errors, nor count the deletion of `REPLACE`.
- **Fix:** In a transaction, each statement of a client that can write more than once has a journal. The statements of virtual table modules get no new one, because it would flush a full-text index recursively.
- **Cost:** Such a statement copies the pages that the transaction has already changed, and flushes full-text indexes. In one run, a transaction that inserted, updated and deleted 300 MB took 4.8 s instead of 3.1 s.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/writes.js`.
