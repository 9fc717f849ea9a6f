# A full-text index returns other rows after the import of a dump (ops-150)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A search returns the wrong row, while `verify` and `integrity_check` pass.
- **Cause:** `sqlite3 FILE .dump` omits implicit rowids, but copies an index with `content=` that refers to them.
- **Fix:** `DumpRowids` runs the module's `integrity-check`, and a mismatch refuses the import with both remedies. It checks only an index whose shadow tables the dump wrote, and whose content rowid
  is the implicit rowid of a table that the dump filled without naming it. SQLite's authorizer resolves that through views.
- **Rejected:** Checking every index would refuse one that deliberately covers only some rows, and a silent `'rebuild'` would add the other rows to it.
- **What failed:** The first version took any listed column named `oid` or `rowid` for the rowid, and skipped the check.
- **Cost:** An index with only some rows of such a table is refused even if no rowid has changed, because the dump does not show that.
- **Remainder:** Nothing relates a contentless index, an R*Tree or a user's column to the table whose rowids it holds: see [R6](R6-dump-renumbers-copied-rowids.md).
- **Tests:** `import/dump-keeps-full-text-matches.js`, `tests/cli/import.test.js`.
