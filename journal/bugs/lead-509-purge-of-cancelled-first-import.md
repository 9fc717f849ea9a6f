# The purge of a name whose first import was cancelled gets 500 (lead-509)

- **Found by:** the simulation ([simulation-03](simulation-03-purge-of-cancelled-import.md)), and on real processes by an independent check (a model), on 77d28cda.
- **Symptom:** The purge got `CORRUPT`, "catalog entry is missing", and never erased the import's layer.
- **Cause:** The proof that a target is not live read the name's catalog entry, and took its absence for damage. An import stores the entry only at its end.
- **Fix:** A target that only a database record shows, by name or by id, needs no entry if it has no relocation record (P1). A live database's first storage id looks deleted only after a relocation, and M5 stores that record first. With the record, a missing entry is still damage.
- **Rejected:** looking for a live manifest in every bucket. It needs every bucket, and a relocation can move between two of those reads.
- **Cost:** one or two more GETs for such a target.
- **Tests:** `PurgeSelection.ErasesTheCancelledFirstImportOfAName` and `SparesARelocatedImportWhoseCatalogEntryIsLost`. `specs/purge_targets.pml` fails without the record, and if it is read before the state.
