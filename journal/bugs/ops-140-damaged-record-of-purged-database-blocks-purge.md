# A purged database's damaged relocation record blocked purges by name (ops-140)

- **Found by:** the independent check of the operator's tools. It is a regression of the fix of ops-111.
- **Symptom:** The last database of a name was relocated and purged, and its relocation record was damaged. A purge by name got `CORRUPT` and left an earlier database's rows.
- **Cause:** The search for earlier storage ids of a retired tombstone needed that record in every bucket, and preceded all erasure.
- **Fix:** That search skips the home bucket if its record is damaged, because a purge or a collector has visited that bucket.
  If another bucket's record is damaged, the purge erases the name's other databases and then answers `CORRUPT`.
- **Cost:** One more GET for a relocated, retired tombstone.
- **Limits:** Earlier storage ids in the skipped bucket are left to its collector.
- **Test:** `purge/ignores-damaged-record-of-purged-database.slow.js`.
