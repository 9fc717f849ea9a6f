# A deleted database was in neither listing

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** The node was killed after it wrote the tombstone. A repeated `DELETE` got 404, and both listings were empty.

**Cause.** The deleted manifest was written last, through the catalog, and a failure was ignored.

**Fix.** It is written directly after the tombstone, without the catalog, and a failure is a 504. A repeated `DELETE` finishes that step, and so does
a listing of live databases that omits the name.

**Tests.** `tests/regressions/restore/interrupted-deletion-is-listed.slow.js`.

**Cost.** A listing takes two more GETs per deleted name.
