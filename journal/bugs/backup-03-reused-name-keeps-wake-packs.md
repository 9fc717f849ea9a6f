# A reused name kept the deleted database's wake packs

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** Its rows stayed in the packs of the next database, and of its forks.

**Cause.** Packs are stored by name, and are copied unchecked.

**Fix.** A creation that reuses a name deletes the packs first. A relocation deletes the target's pack if the source has none.

**Tests.** `tests/regressions/purge/erases-wake-packs-of-reused-name.slow.js`.

**Cost.** None.
