# An upgrade broke an index on a `REAL` default (sql-104)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** After an upgrade, a `DELETE` failed with `SQLITE_CORRUPT`.
- **Cause:** Since the fix of [sql-90](sql-90-index-entry-keeps-json-subtype.md), the large integer default of an added `REAL` column is rounded. 0.2.0 indexed the exact integer.
- **Fix:** Such a default makes an index stale, and its comparison does not round integers.
- **Cost:** Import and `verify` do not compare such a stale index. Its rebuild does.
- **Tests:** The script of this id.
