# `ALTER COLUMN` hid a deferred violation (sql-149)

- **Found by:** The independent check of SQL.
- **Symptom:** `COMMIT` accepted a row without a parent after `ALTER COLUMN` had converted an unrelated parent key.
- **Cause:** Its `UPDATE` found no children of the old value, but those of the new one, and subtracted them from the connection's count of violations.
- **Fix:** That `UPDATE` cannot lower the count.
- **Cost:** `COMMIT` also fails if the conversion itself has repaired a pending violation.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/alter-table.js`.
