# An emptied `backup_store` never got the sleeping databases again (backup-602)

- **Found by:** an independent check (a model). Release 0.4.0 has the same scan.
- **Symptom:** After the bucket had lost its objects, a sleeping database stayed `copying` until a restart or its next wake, with `wakedb_backup_lag_seconds` at 0.
- **Cause:** The scan remembers the ETags of the manifests that it has handled, and the collector visits only existing records.
- **Fix:** The scan reads or creates the bucket's identity each `collection_stream_pass_interval`, and forgets the ETags when that changes. A read in every pass broke the test that a pass over unchanged manifests makes no request. The loss of single records is still noticed only after a restart or a change of the manifest.
- **Cost:** One GET per node and minute.
- **Tests:** `collection.BackupScan.CopiesSleepingDatabasesToAnEmptiedBackupStore`.
