# `UPDATE OR REPLACE` overwrote a foreign key action (sql-171)

- **Found by:** The second independent check of the SQL fixes.
- **Symptom:** An orphan was committed, and an index lacked its entry.
- **Cause:** `REPLACE` deleted the parent of the updated row, and `ON DELETE SET NULL` changed that row. The `UPDATE` then wrote the values that it had read before, without a check or an index entry for unassigned columns.
- **Fix:** The `UPDATE` compares its row before and after the deletions, and fails if an unassigned column differs. It also fails for an assigned column while a foreign key is violated, because the outdated value could cancel that violation.
- **Cost:** Such a statement fails, even where the overwritten row was valid. An `UPDATE` that can replace rows of a referenced table reads its row twice more. Existing damage needs `REINDEX` and `PRAGMA foreign_key_check`.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/conflict-resolution.js`.
