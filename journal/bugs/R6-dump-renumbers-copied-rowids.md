# Copies of rowids named other rows after the import of a dump (R6)

- **Found by:** an independent check (a model), as the remainder of ops-150.
- **Symptom:** A contentless full-text index, an R*Tree or a column returned other rows after an import that exited with 0.
- **Cause:** `sqlite3 FILE .dump` omits implicit rowids, and only an index with `content=` was checked. The old values are not in the dump, so no import can be right.
- **Fix:** `DumpRowids` refuses a dump whose schema shows such copies, unless their values are still right ([options](../dump-rowids.md)). `--accept-new-rowids` imports it anyway.
- **Cost and limits:** An index that covers only some rows of a table with stable keys is refused too, if any other table is renumbered. A column that only the application fills with rowids is not detected.
- **Tests:** `tests/cli/import.test.js`.
