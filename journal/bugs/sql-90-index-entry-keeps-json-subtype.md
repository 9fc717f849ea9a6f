# An index entry depended on the JSON subtype (sql-90)

- **Found by:** A lead of the independent check of the index fixes.
- **Symptom:** A query answered differently with and without an index, and `verify` failed.
- **Cause:** SQLite computes entries from the registers of a write, whose values have a JSON subtype or another numeric form than the stored row.
- **Fix:** Index expressions, partial conditions and virtual columns get the values as they are stored. The rebuild after an upgrade corrects earlier entries.
- **Cost:** Two instructions for each column that they use. An import refuses a file with such entries.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/index-expressions.js`, and `tests/sql/index_values_test.cc`.
