# A restriction of regions misses deleted relatives (settings-01)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md), by irregular use.
- **Symptom:** A source can be restricted while a deleted fork shares its layers, and that fork is then undeleted with its old list. A `backup_store` in an excluded region also keeps
  the pages from before the restriction, for the backup of a deleted fork or of the database from which this one was undeleted, until that backup expires or is purged.
- **Cause:** The check of related databases skips those without a live manifest, and each backup follows only its own database's settings.
- **Not fixed:** The deleted database is another one, whose own list permits those regions. A refusal would block a restriction for the whole retention period.
- **Tests:** `open/settings-01` shows the undeletion.
