# A late pin copy keeps a purged source's rows (ops-133)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** The PUT of a fork's pin copy arrives after the purges of that fork and its source. The purge of the last fork then keeps the source's layers. A second purge of the source erases them.
- **Cause:** `PurgeWithAncestors` does not call `DiscardUnfinishedForks` for ancestors, so the retired fork's pin still counts.
- **Fix:** `ListPinnedLayers` ignores the pins of retired forks, for one more GET per pinned snapshot. Visiting every pin of each ancestor would have made the purge of a template's forks quadratic.
- **Test:** `purge/ignores-late-pin-copy.js`.
