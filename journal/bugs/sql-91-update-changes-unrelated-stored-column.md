# An `UPDATE` changed a `STORED` column without its index (sql-91)

- **Found by:** Random schemas, whose indexed queries were compared with scans.
- **Symptom:** After an `UPDATE` of another column, the index had `[[1]]` and the row `["[1]"]`. Native SQLite does the same.
- **Cause:** An `UPDATE` computes every `STORED` column again, but maintained its indexes only if an input was assigned. A JSON input without its subtype, or another build's function, gives a new value.
- **Fix:** Every `UPDATE` maintains each index whose key or condition uses a `STORED` column, also through virtual columns.
  Of 3,204 random scripts, 43 failed `integrity_check` before, and none after. A first fix kept the old value instead, caused [sql-102](sql-102-alter-column-keeps-old-stored-value.md) and [sql-107](sql-107-update-turns-nested-json-into-string.md), and was undone.
- **Cost:** Such an `UPDATE` writes one more entry for each of these indexes, and takes two passes if it scans one.
- **Constraints:** At first the changed value still skipped its `CHECK` and foreign key constraints. An `UPDATE` now checks each `CHECK` that uses a `STORED` column, and fails if such a column of a foreign key changes without an assigned input.
  [The alternatives](../sql-corrections.md#the-constraints-of-a-recomputed-column) cost more. A row that already violates such a `CHECK` accepts only an `UPDATE` that repairs it.
- **Not covered:** As in SQLite, the value still changes where no constraint forbids it.
  An index that is already damaged needs `REINDEX`. `integrity_check` reports it, and an `UPDATE` of the row can now fail like a `DELETE`.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/generated-columns.js`, and `tests/sql/index_values_test.cc`.
