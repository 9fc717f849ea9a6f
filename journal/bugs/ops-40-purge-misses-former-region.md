# A purge missed the log of a former region

**Found by.** The independent check of the operator's tools, by reading.

**Symptom.** A database moved to another region, was written there, and moved back before its relocation began. After a purge, that region's log held the rows.

**Cause.** A purge found other buckets only through the current primary region and relocation records.

**Fix.** A move out of a region whose bucket is not the home bucket first stores `former-regions/<database id>/<region>`, and a purge erases those regions' logs too.
Erasing every bucket's log was rejected: each purge would then need every node of every region.

**Tests.** The script `ops-40`.

**Cost and limits.** A PUT for such a move, and for a purge 16 listings in each bucket of the database. A move that an earlier release received leaves no marker.
