# A self-reference ignores the collation of its key (sql-184)

- **Found by:** The random writes that checked the fix of sql-180 with `foreign_key_check`.
- **Symptom:** A row with the `NOCASE` key `'a'` that references `'A'` is refused.
- **Cause:** The `OP_Ne` with which `fkLookupParent` compares a row with itself has no collation.
- **Fix:** It has the collation of the parent key's index.
- **Cost:** None.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
