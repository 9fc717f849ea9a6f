# An upsert dropped index entries (sql-160)

- **Found by:** A lead of the independent check of SQL, reproduced by reading the amalgamation and with random upserts.
- **Symptom:** A row was missing from all indexes of its table.
- **Cause:** With an upsert clause for another key, `INTEGER PRIMARY KEY ON CONFLICT REPLACE` deleted the old entries before a `UNIQUE` constraint with `IGNORE` or `FAIL` refused the new row.
- **Fix:** That `REPLACE` follows all other checks, as without an upsert. Before, 9 of 622 random scripts failed `integrity_check`, and afterwards none of 2,386.
- **Cost:** It caused [sql-173](sql-173-upsert-conflicts-with-replaced-row.md), which is fixed. An index that is already damaged needs `REINDEX`.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/conflict-resolution.js`.
