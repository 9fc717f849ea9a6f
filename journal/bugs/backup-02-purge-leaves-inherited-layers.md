# Purging a fork left what it inherited from a purged source

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** After both purges, a layer still held the rows.

**Cause.** Nothing revisited the source when its last pin was deleted.

**Fix.** A purge continues through its purged ancestors, and retires them first, so that it can be repeated. A failed fork deletes its own pin.

**Tests.** `tests/regressions/purge/erases-inherited-layers.js`.

**Cost.** None.
