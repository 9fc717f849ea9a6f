# A restriction of regions missed deleted relatives (settings-01)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md), by irregular use. Release 0.4.0 has it.
- **Symptom:** A source could be restricted while a deleted fork shared its layers, and that fork was then undeleted with its old list. A `backup_store` in an excluded region also kept
  the pages from before the restriction, for the backup of a deleted fork or of the database from which this one was undeleted.
- **Cause:** The check of related databases skipped those without a live manifest, and each backup follows only its own database's settings.
- **Fix:** A restriction is refused until each such database is purged, as it is for a live fork until that is restricted. The check also descends through deleted forks to theirs.
- **Rejected:** Narrowing the deleted databases' lists would erase another database's backup without a request, and a deleted manifest is immutable.
  An undeleted database's pin does not identify its predecessor, because the move that precedes most restrictions drops it. A field in the manifest would need a bound, or lose the chain when a database in its middle is purged.
  So each undeletion stores one permanent object with ids. An undeletion by release 0.3.0 has none.
- **Tests:** `collection.AllowedRegions.RestrictionCovers*`, `purge/restriction-covers-deleted-fork`.
