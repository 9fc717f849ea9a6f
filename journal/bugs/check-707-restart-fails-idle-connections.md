# After a graceful restart, the first write of each idle connection failed (check-707)

- **Found by:** an independent check (a model) of the fix of `client-50`. No release had it.
- **Symptom:** In a database with over 8.5 keyed writes per second, 5 of 5 writes got `OUTCOME_UNKNOWN`, although nothing was repeated.
- **Cause:** An orphaned request was refused if any key after its baton's token had been evicted. An idle connection's first write looks the same as such a repetition.
- **Fix:** That rule is removed, with its two fields of the snapshot. The request runs, as in 0.4.0. The primary's memory holds 16,384 keys instead of 1,024, which covers a repetition after 60 s up to 273 writes per second.
- **Cost:** A part of `client-50` is open again: a write runs twice if no node has a record of its baton's use and its key is evicted (`open/client-50-write-is-repeated-after-key-eviction.js`). That takes a proxy that repeats writes, a fault and a busy database. The refusal took only a deployment.
- **Tests:** `RepeatedRequest.EvictionSparesOrphansAndRefusesNoNewRequest`, which replaces the test of the refusal, and `streams/idle-connections-write-after-graceful-restart.slow.js`. The model's assertion now excepts an evicted key.

These were considered, and none was built:

| Other option | Why not |
|---|---|
| A Bloom filter of the evicted keys | At 1,000 writes per second, a false refusal in 100 needs 144 KB in each manifest. A smaller filter saturates, and then refuses as before. |
| A draining node passes its used batons to a peer | That peer restarts next. A crash would still fail each idle connection. |
| A draining node stores its used batons | It would keep both properties in a graceful restart, but not after a crash. It needs a new kind of object and its collection. |
| All keys of 2 minutes in objects beside the layers, read only for an old orphaned baton | It would be exact at any rate, and is the next thing to try. It adds an object to a busy database's flush, which forks, backups and collection must handle. |
