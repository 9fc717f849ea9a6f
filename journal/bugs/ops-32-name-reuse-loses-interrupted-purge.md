# Reusing a name hid an interrupted purge

**Found by.** The independent check of the operator's tools.

**Symptom.** A node crashed during a deletion with purge, and the name was used again. The repeated request got 404, and the layers remained.

**Cause.** Only the name's tombstone led to a permanently deleted database, and a creation replaces it.

**Fix.** A purge with an id also looks up that id's records in every bucket, and checks that the database is not live.
A purge without an id gets the ids from *purge hints*: a permanent deletion first stores the empty object `purge-hints/<name>/<id>`, and the end of the purge deletes it.
A hint only supplies an id, so one that a failed deletion leaves is harmless. Reading every record of the bucket instead was rejected: it costs a GET per database for each purge.

**Tests.** The script `ops-32`, `Purge.IgnoresTheHintOfADatabaseThatIsStillLive`, and `Purge.ByIdSkipsALiveDatabaseThatHasLeftABucketAndADatabaseOfAnotherName`.
`Relocation.PurgeBeforeTheCatalogUpdateDoesNotUnfreezeTheSource` assumed that the first read of the catalog follows the tombstone. With the hint's PUT, a background read came first.
The test now crashes the node only once the tombstone is stored, and asserts that it is.

**Cost and limits.** Three GETs per bucket for an id that has no deleted manifest. A hint costs a PUT and a DELETE, and a purge without an id lists 16 partitions of each bucket.
A deletion that an earlier release received has no hint, and needs the id.
