# After a lost location hint, a move reused a retired storage id (ops-55)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A move was reverted, the target bucket's hint was lost, and the move was repeated. Collection deleted every layer of the live database.
- **Cause:** The storage id follows from the revision of the target's tombstone, which holds the hint. Its replacement started at revision 1 again, so the move got the cancelled id, which had a retirement marker.
- **Fix:** `ReadManifestOrTombstone` gives a missing manifest the wall time as its revision, which covers hints, creations and relocations.
  Release 0.2.0 still writes revision 1, so `BeginRelocation` also skips an id with a purge marker. That check alone would race with a collector that is about to store the marker.
  Revisions now depend on the creator's clock, so the replacement of a damaged manifest also exceeds the revision in the name's last database record.
- **The same mistake elsewhere:** With a lower revision, a restorable fork counted as unfinished, and its source's purge erased it. `DiscardUnfinishedForks` now looks for its deleted manifest first.
- **Cost:** 7 bytes per manifest and database record, and one GET per relocation attempt. If a replacement still gets a lower revision, the name's deleted databases in that bucket are collected late (ops-81).
- **A risk of that fix:** A delayed hint can replace the lost manifest of a database that has just relocated into its bucket. With the higher revision, the layers were collected at once.
  The collector now keeps a relocation's layers if the catalog entry points to a tombstone that names no database. It reads the entry once per cancelled creation, and every relocation record only if the entry points there.
  Since ops-80 the hint's writer also reads the entry, so this takes a PUT that is delayed during the relocation and the loss.
  The name then gets 404 until the manifest is put back. Reusing the name releases the layers, and unflushed commits can be trimmed. `LocationHint.ReplacementOfALostRelocatedManifestKeepsItsLayers` tests it.
- **Tests:** The script `ops-55`, `Relocation.ReplacedTombstoneDoesNotRepeatACancelledStorageId`, `LocationHint.ReplacementExceedsTheLostRevision` and `LocationHint.LowerRevisionDoesNotPurgeADeletedForkWithItsSource`.
  `open/ops-55-delayed-hint-replaces-lost-manifest.js` shows the 404, and is expected to fail.
