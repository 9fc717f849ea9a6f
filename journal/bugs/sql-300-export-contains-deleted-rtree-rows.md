# An export held deleted rows of an R*Tree (sql-300)

- **Found by:** The [check of the fixes](../check-of-known-fixes.md), which asked what else keeps a deleted row once [free space is erased](../export-free-space.md).
- **Symptom:** After 2,000 of 3,000 rows were deleted, the export had the ids and coordinates of 20. A deleted row that was the last of its node always remained.
- **Cause:** A node is a BLOB of a fixed size. A deletion moves the later cells forward and lowers the count, and the rest of the BLOB is a live value of the shadow table.
- **Fix:** A patch overwrites the vacated cell with zeros. The node is written anyway, so that costs no page.
- **Rejected:** Erasing it in the export. That would have to load the schema and change stored values, and the export promises to change no row.
- **Remainder:** Cells that another SQLite or an earlier release has vacated.
- **Test:** `tests/regressions/import/export-omits-deleted-rtree-rows.js`.
