# A purge deleted the live database's wake packs

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** The packs of the next database of that name were gone.

**Cause.** They were deleted by name.

**Fix.** A purge keeps a pack that names a layer of the live database.

**Tests.** `tests/regressions/purge/keeps-wake-packs-of-live-successor.js`.

**Cost.** None.
