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
  The name then still got 404. Reusing it released the layers, and unflushed commits could be trimmed.
- **Second fix:** The tombstone itself shows the loss, without a new field.
  - A creator of a used name always stores a revocation time before it changes the entry. So a hint without one in the entry's bucket counts as a missing manifest (N6).
  - An initial tombstone stores the start of its revisions in `creation_time`. A record whose revision is outside that range belongs to a lost object (G5).
  - Marking the catalog entry was rejected: it needs a new format, and covers neither entries of 0.2.0 nor a name that is created again in another bucket.
- **The same mistake in other places:** The collector deleted the layers of a database that was created, not relocated, in that bucket. A running owner took the hint for the end of its epoch, and trimmed its log.
  M4 took it for a cancellation, and unfroze the source without the target's commits. A source's purge erased such a fork. `ReserveName` stored a tombstone in place of a manifest that was lost during the creation.
- **Cost of the second fix:** One GET in the target bucket before the freeze. If the target's tombstone is lost between M2 and M3, the database gets `CORRUPT` until it is put back, because that looks like a loss after M3.
- **Third fix:** A creator's delayed or duplicated first tombstone still looked like an unfinished creation. From format level 3, its create-only PUT stores a placeholder, which it then replaces by CAS.
  Every PUT that can land on a missing key now falls under N6, and no clock is involved.
- **Cost of the third fix:** One more serial PUT in a creation whose name has no object in its bucket.
- **Fourth fix:** Duplicates of both PUTs restore the exact state of a crashed creation, so a second object now records each finished one (N7). The marker names the tombstone's revision, which never repeats. This also covers one late PUT on MinIO, which accepts `If-Match` on a missing key.
  - A marker per name was rejected: after a lost hint, a later creation that crashes in that bucket would leave the name `CORRUPT` for good.
  - A flag in the catalog entry would take a PUT across regions, and its new ETag would restart concurrent lookups and relocations.
  - A reader that finds the marker reads the manifest again, because the creation may have finished in between.
- **Cost of the fourth fix:** One PUT in the background and one permanent empty object for a name's first database in a bucket, from format level 5. One GET for each read of a tombstone that names no database and is no placeholder, which only an unfinished creation leaves.
- **Still open:** Each case needs the loss of the manifest while a duplicate is in flight. `open/ops-55-duplicates-replace-manifest-without-marker.js` shows the first, and the others follow from the code.
  - The creator crashed before its marker, or ran below level 5.
  - On MinIO, a duplicate of an earlier database's tombstone. A marker for it would cost a GET for each request to a deleted name.
  - Between M3 and M4, a duplicate of the target's placeholder repeats M3. A marker would be stored at the same time as M4, which ends this case anyway.
- **Tests:** The scripts `ops-55` in `quick` and `slow`, `LostManifest.*`, `Relocation.ReplacedTombstoneDoesNotRepeatACancelledStorageId`, `LocationHint.Replacement*` and `LocationHint.LowerRevisionDoesNotPurgeADeletedForkWithItsSource`.
  `specs/lost_manifest.pml` checks the rules.
