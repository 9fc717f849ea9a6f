# A large copy continued after its backup was erased (backup-506)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** All 24 layers reached an excluded region after the restriction, and stayed until a collection pass.
- **Cause:** The copy never read the record again, and the erasure had ended before its layers arrived.
- **Fix:** A large copy reads the record before each layer. Any copy that ends after its backup's erasure lists its storage id as erased again, so that its layers are deleted at once.
- **Cost:** One GET per layer of a large copy. Up to four running layers, or a copy of up to 16 MiB, still arrive before they are deleted.
- **Tests:** `collection.BackupErasure.StopsALargeCopyAndDeletesItsLayers`.
