# A full-text index returns other rows after the import of a dump (ops-150, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A search returns the wrong row, while `verify` and `integrity_check` pass.
- **Cause:** `sqlite3 FILE .dump` omits implicit rowids, but copies an index with `content=` that refers to them.
- **Why it is open:** The dump lacks the rowids. Refusing or rebuilding an index that differs from its table would also affect one that deliberately covers only some rows. No fix was tried.
- **Workaround:** `.dump --preserve-rowids`, as `docs/cli.md` says.
- **Test:** `open/ops-150-*`, which is expected to fail.
