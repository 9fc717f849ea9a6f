# A restriction misses the predecessor of a database that 0.4.0 undeleted (ops-606)

- **Found by:** an independent tester (a model).
- **Symptom:** `allowed_regions` is accepted, although the predecessor's backup in an excluded region has the database's rows until its retention ends.
- **Cause:** Only 0.5.0 stores the object that names a predecessor ([`settings-01`](settings-01-restriction-misses-deleted-fork.md)).
- **Open.** Not tried: follow the `pin_path` of the database's first record, whose source is then a tombstone that precedes it.
- **Tests:** `open/ops-606`.
