# Reusing a name hid an interrupted purge

**Found by.** The independent check of the operator's tools.

**Symptom.** A node crashed during a deletion with purge, and the name was used again. The repeated request got 404, and the layers remained.

**Cause.** Only the name's tombstone led to a permanently deleted database, and a creation replaces it.

**Fix.** A purge with an id also looks up that id's records in every bucket, and checks that the database is not live.

**Tests.** The script `ops-32`, and `Purge.ByIdSkipsALiveDatabaseThatHasLeftABucketAndADatabaseOfAnotherName`.

**Cost and limits.** Three GETs per bucket for an id that has no deleted manifest. Without the id, such a database is left to garbage collection.
