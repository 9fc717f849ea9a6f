# A self-reference ignores the collation of its key (sql-184, open)

- **Found by:** The random writes that checked the fix of sql-180 with `foreign_key_check`.
- **Symptom:** A row with the `NOCASE` key `'a'` that references `'A'` is refused.
- **Cause, inferred:** The `OP_Ne` with which `fkLookupParent` compares a row with itself has no collation.
- **Why it is open:** No fix was tried. It would change the programs of keys with equal affinities.
- **Test:** `open/sql-184`, which is expected to fail.
