# `ALTER COLUMN` of an indexed vector column reported corruption (sql-604)

- **Found by:** an independent check (a model).
- **Symptom:** `ALTER COLUMN v TO v TEXT` failed with `SQLITE_CORRUPT` and `malformed database schema`, although it changed nothing and the database was intact. Release 0.4.0 does the same.
- **Cause:** The vector index is checked when SQLite loads the edited schema, and SQLite reports every failure of a load as corruption. The test checked only the message.
- **Fix:** That failure of the edited schema is `SQLITE_ERROR`, with the index's own message.
- **Cost:** None.
- **Test:** `RefusesEveryWriteOfAnInvalidVector` in `tests/sql/vector_index_test.cc`.
