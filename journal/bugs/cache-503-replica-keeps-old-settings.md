# A replica kept the old `max_size_bytes` and `cache_policy` (cache-503)

- **Found by:** an independent check (a model).
- **Symptom:** 12 s after a `PATCH` had raised the size limit, 9 of 10 concurrent transactions on a replica got `SQLITE_FULL`. A replica that missed the notice of `cache_policy: "never"` wrote 12 MB of new rows to its disk.
- **Cause:** The primary and the replica each had their own list of the settings that close a copy, and the replica's lacked three.
- **Fix:** Both use `HaveEqualSettings`. A replica that closes for `never` erases its file. After `never` to `auto` it now restarts with a disk cache.
- **The same symptom by another path:** A replica reads the manifest only when its subscription ends. If the settings changed and the database woke again between that read and the subscription, it kept the old ones for the whole next epoch.
  The subscription now names the manifest's epoch, and the owner of a later one refuses it. A checksum of the settings was rejected: a replica whose settings are newer than its owner's would retry every 50 ms until the owner noticed.
- **Cost:** A change of the primary region within one bucket also restarts replicas. A refused subscription costs a GET and a round trip. The epoch needs format level 5.
- **Tests:** `Replica.AdoptsANewSizeLimit` (both paths) and `Replica.AdoptsACachePolicyWhoseNoticeItMissed`. The original script gave 0 of 10 and 0 bytes.
