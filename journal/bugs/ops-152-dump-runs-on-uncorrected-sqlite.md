# An imported script runs on an uncorrected SQLite (ops-152)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** A script with the statements of sql-160 and sql-161 imports with a damaged index and swapped columns. `.dump` writes no such statements.
- **Cause:** `LoadSqlDump` used the native library, and only the sandbox's SQLite has the corrections.
- **Fix:** `LocalDatabase` runs the sandbox on a local file ([options and cost](../command-line-import.md#which-sqlite-runs-a-dump)).
- **Test:** `import/dump-runs-on-corrected-sqlite.js`.
