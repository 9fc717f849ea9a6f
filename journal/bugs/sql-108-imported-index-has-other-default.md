# An imported index had another default (sql-108)

- **Found by:** The independent check of the SQL fixes.
- **Symptom:** Lookups missed rows, and a `DELETE` failed with `SQLITE_CORRUPT`.
- **Cause:** SQLite 3.40 indexes `TEXT DEFAULT FALSE` of an added column as an integer, and a large hexadecimal default as text.
- **Fix:** Such a default makes an index stale. See also [sql-125](sql-125-imported-index-has-negated-text-default.md).
- **Cost:** That of [sql-104](sql-104-upgrade-breaks-index-on-real-default.md).
- **Tests:** The script of this id.
