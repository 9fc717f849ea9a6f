# The purge of a name whose only import was cancelled gets 500 (simulation-03)

- **Found by:** the simulation, with seeds 120026211, 120033771, 120038269, 120048505 and 120070691 on d7ee9a6a. Release 0.4.0 has it.
- **Symptom:** A name has never had a database, and an import under it has failed. Its purge gets `CORRUPT`, "catalog entry is missing". No write is lost, and the purge does not report success.
- **Cause, by reading:** `FindCancelledImports` adds the import as a target, and `SelectTargets` then reads the name's home manifest. That takes a missing catalog entry for damage, but an import stores the entry only at its end.
- **Fixed later** as [lead-509](lead-509-purge-of-cancelled-first-import.md). It was left at first because a relocated database's first storage id also has the phase `kDeleted`. A fix must still refuse if such a database has lost its entry, and needs the model of the purge's targets.
- **Tests:** those of lead-509.
