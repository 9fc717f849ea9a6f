# A paused former owner stored purged rows again

**Found by.** The independent check of the purge.

**Symptom.** A node was paused during a purge. After it resumed, its next summary slot held the rows.

**Cause.** A purge skipped nodes that were down, and left their streams open.

**Fix.** It closes those streams first, as a takeover does.

**Tests.** The script `ops-36`.

**Cost and limits.** While a node of the database's buckets is down, a purge can take a lease longer, and that node's databases are taken over even if it resumes.

**Late PUTs.** The purge now stays pending, and repeats its pass after the grace period ([purge-jobs.md](../purge-jobs.md)). Tests: `purge/second-pass-erases-late-layer.slow.js`,
`PurgeJob.IsPendingUntilItHasRemovedEveryKindOfLatePut`.
The store has no condition that refuses the late creation of a key.
With 3% of the store's PUTs delayed, failed or duplicated, 4 of 312 purged databases left a layer or wake pack. A proxy's trace showed the same order for each:
an abandoned PUT, its successful retry, the purge's DELETE, and then the first PUT's arrival.
