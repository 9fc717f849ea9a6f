# A missing relocation record let collection trim acknowledged writes (ops-54)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** A database moved to another region and back, its relocation record was lost, and its owner crashed. The next takeover lacked the unflushed commits, without an error.
- **Cause:** The first storage id equals the database's id, and counts as deleted after a relocation. `FindDatabaseState` concluded from the absent record that the database was deleted too.
- **Fix:** Unless it finds a live manifest, it looks the database up by name, as `relocation.pml` models it. A missing catalog entry fails that lookup.
  A retired id has no name, so it asks every bucket: a relocation leaves records in two. The loss of all of them still permitted the trim.
- **Second fix:** The retirement marker now holds the name, so the collector looks a retired id up by name too. Without the marker it trims nothing, so no number of lost objects permits a wrong trim, which `lost_records.pml` checks.
  Earlier releases never decode the marker, so it needs no format level. Their own markers have no name, and keep the first fix. A trim now also needs the catalog for a retired id, but no longer every bucket.
- **The same mistake elsewhere:** Without the home bucket's record, a purge succeeded and left every layer. It now takes the storage id from the manifest.
- **Other deletions that were checked:** Slots, late objects and a live database's layers need a trim mark, a retirement marker or the manifest. A missing manifest or database record deletes nothing but wake packs, which are a cache.
  A missing relocation record can still end the grace period of a former storage id early, or leave its layers to the collector instead of the purge. Neither loses data.
- **Cost:** About four GETs per deleted database in an abandoned stream. That stream's trim waits for the catalog's bucket, and for every bucket if the database is retired.
- **Tests:** The script `ops-54`, `Relocation.LogIsNotTrimmedBeforeRecoveryIfARelocationRecordIsMissing` and `Relocation.PurgeErasesEveryBucketIfTheRelocationRecordOfTheHomeIsMissing`.
