# An imported script runs on an uncorrected SQLite (ops-152, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A script with the statements of sql-160 and sql-161 imports with a damaged index and swapped columns. `.dump` writes no such statements.
- **Cause:** `LoadSqlDump` uses the native library, and only the sandbox's SQLite has the corrections.
- **Why it is open:** The corrections depend on the sandbox's guest code, and `integrity_check` would detect only the index. No fix was tried.
- **Workaround:** Run such a script with `wakedb shell`.
- **Test:** `open/ops-152-*`, which is expected to fail.
