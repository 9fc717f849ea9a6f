# Exports contained deleted rows

**Found by.** The review of the project's own records.

**Symptom.** The bytes of a row were in an export after `DELETE`, until `VACUUM`.

**Cause.** SQLite does not clear freed pages and cells, and an export copied pages.

**Fix.** [An export erases its free space](../export-free-space.md). A fork still shares its source's pages, but only a raw export shows their free space.

**Tests.** `tests/regressions/import/export-omits-deleted-rows.js`, `tests/storage/free_space_test.cc`.
