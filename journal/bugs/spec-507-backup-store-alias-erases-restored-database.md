# A `backup_store` that is `store` under another endpoint erased restored databases (spec-507)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** The marker that releases a restore's pin retired the live database in the same bucket.
- **Cause:** Only the URLs were compared.
- **Fix:** The first node stores `cluster/identity/bucket` in `backup_store`, without a default bucket, and refuses a bucket that has a cluster's identity. Only reading that key would miss a `region_store` that gets its identity later.
- **Cost:** One object. A former `backup_store` cannot become a `store` without deleting it.
- **Tests:** `backup/unsuitable-store-gets-no-backup`.
