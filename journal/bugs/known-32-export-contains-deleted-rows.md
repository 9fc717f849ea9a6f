# Exports and forks contain deleted rows (open)

**Found by.** The review of the project's own records.

**Symptom.** The bytes of a row are in an export after `DELETE`, until `VACUUM`.

**Cause.** SQLite does not clear freed pages and cells, an export copies pages, and a fork shares them.

**Fix.** None. [`secure_delete` was tried](../leads-sql.md#k32-deleted-rows-in-exports), and needs local disk of twice a dropped table's size.
Clearing free space during an export was rejected without a prototype:

- It must follow the freelist before the first byte, with up to one serial GET per 4 MB of free pages.
- If the freelist is damaged, it would erase live pages from the backup that is needed to recover them.
- Free space inside a page needs a parser for every page type, and the database checksum would no longer cover the output.
- Forks would still have the rows.

**Tests.** `tests/regressions/open/known-32-export-contains-deleted-rows.js`, which is expected to fail.
