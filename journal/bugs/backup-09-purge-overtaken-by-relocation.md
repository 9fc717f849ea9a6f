# Uploads continued after a purge

**Found by.** The independent check of backup, restore and deletion.

**How it showed.** A purge during a relocation left up to 104 MB in the target bucket, and one during a compaction 73 MB.

**Cause.** Nothing waited for those uploads.

**Fix.** Before it lists a bucket, a purge asks the bucket's nodes to finish the database's relocation, compaction and pack update. Cancelling them
was rejected, because a cancelled PUT can still land.

**Tests.** `tests/regressions/purge/erases-copy-of-running-relocation.slow.js`.

**Cost.** A purge lasts as long as the running upload. One level 3 peer request.
