# Layers that bulk commits dropped were not collected

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** An awake database kept all 16 copies of its pages.

**Cause.** Only a compaction or a sleep raised the floor.

**Fix.** A bulk commit raises it to its base's LSN unless a compaction is running.

**Tests.** `tests/regressions/restore/bulk-commit-layers-are-collected.slow.js`.

**Cost.** None.
