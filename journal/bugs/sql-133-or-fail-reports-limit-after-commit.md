# `OR FAIL` reported a limit after its commit (sql-133)

- **Found by:** `OrFailKeepsNoChangeAfterALimitError`, after an unrelated change of the memory layout.
- **Symptom:** `INSERT OR FAIL` reported `SQLITE_NOMEM` and kept only its changes of temporary tables.
- **Cause:** SQLite tolerated a refused allocation after the check of [sql-94](sql-94-or-fail-keeps-changes-after-limit.md), and committed. The host then discarded the write set of the main database.
- **Fix:** The statement reports its constraint error and keeps all its earlier changes, as a successful write would.
- **Cost:** None.
- **Tests:** That test in `tests/sql/limits_test.cc`. It also passes with steps of 256 bytes.
