# Pins are dropped while a bucket's requests are paced (peak-701)

- **Found by:** the set-up of the peak on 36 separate nodes.
- **Symptom:** In three regions of twelve, 13 to 47% of the files of new forks with `cache_policy = always` never appeared on a disk. Such a fork's first wake read the store.
- **Cause:** The node that gets the notice of a policy reads the manifest. That GET had the priority of background work and a timeout of 3 s, so the load shedder dropped it during the burst of forks. Only a wake or a visit of garbage collection repeats the notice.
- **Fix:** It has the priority of a query, since the request that set the policy waits for it.
- **Cost:** Garbage collection's notice for a pinned database is not paced either: one GET per visit.
- **Test:** `CachePolicy.AlwaysAppliesToEachOfManyForksWhileTheBucketIsSlow`, which had 231 of 300 forks on disk before.
