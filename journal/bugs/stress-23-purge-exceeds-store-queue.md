# A purge never finished with a short store queue (stress-23)

- **Found by:** the independent check under overload.
- **Symptom:** With `store_max_concurrency` and `store_max_queue_length` of 32, a purge on an idle node had no answer after 25 s.
- **Cause:** A scan of the log starts 64 requests at once. The queue sheds some of them, and the purge starts again. Takeovers, listings and a replica's sweep have fixed concurrencies too, of up to 512.
- **Fix:** A node refuses to start with a queue of under 2,048 requests. Adapting each of those operations to the setting was rejected, since only a short queue needs it.
- **Cost:** A configuration with a lower value must be changed before the upgrade.
- **Test:** `purge/fits-smallest-store-queue.slow.js`, which uses the minimum that the node's error names.
