# A late pin copy keeps a purged source's rows (ops-133, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** The PUT of a fork's pin copy arrives after the purges of that fork and its source. The purge of the last fork then keeps the source's layers. A second purge of the source erases them.
- **Cause:** `PurgeWithAncestors` does not call `DiscardUnfinishedForks` for ancestors, so the retired fork's pin still counts.
- **Why it is open:** A fix deletes pins on more paths, where a mistake would delete a live fork's layers. No fix was tried, and `docs/retention.md` now states it.
- **Test:** `open/ops-133`, which is expected to fail.
