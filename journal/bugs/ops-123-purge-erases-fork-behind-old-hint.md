# A purge erased a fork whose manifest a hint of 0.2.0 had replaced (ops-123)

- **Found by:** the independent check of the second fix of ops-55.
- **Symptom:** A delayed hint of 0.2.0 replaced a fork's lost manifest. The purge of its source deleted the fork's layers.
- **Cause:** The hint and the fork's record both have revision 1, so the hint is no replacement (G5). Unlike the collector, `DiscardUnfinishedForks` did not check for a placeholder.
- **Fix:** A placeholder in the entry's bucket keeps the pin too (D4). The purge and the collector read the manifest again after the entry, so neither takes a concurrent creation or relocation for a loss.
- **Cost:** Up to two GETs per such fork, and one more per cancelled creation in the collector.
- **Tests:** `upgrade/purge-spares-fork-behind-old-hint.js` and `specs/lost_manifest.pml`.
