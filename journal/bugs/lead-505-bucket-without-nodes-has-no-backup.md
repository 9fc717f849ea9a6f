# Backups in a bucket without nodes never started or caught up (lead-505)

- **Found by:** an independent check (a model), on release 0.4.0.
- **Symptom:** A database of a region without nodes stayed `copying`. After the crash of a region's last node, its backups lacked the last commits until a request arrived.
- **Cause:** A node scanned only its own bucket, and only a node of a stream's bucket collects that stream.
- **Fix:** A bucket without a serving node is scanned by the nodes that offer to substitute for it, or else by all. The scan also recovers the databases of a failed owner whose stream has no collector.
- **Cost:** While a region is down, its manifests are listed from another one, and each is read once. Its owned databases are taken over without a request. A database whose `allowed_regions` exclude the scanning node still waits.
- **Tests:** `collection.BackupLog.BucketWithoutNodesIsCopiedAndItsCrashedOwnerIsTakenOver`, `backup/bucket-without-nodes-is-copied.slow.js`.
