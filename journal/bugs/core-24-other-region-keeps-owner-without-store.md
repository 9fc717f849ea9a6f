# Route hints led to an owner without the store (core-24)

- **Found by:** the independent check of the core.
- **Symptom:** After the takeover of a node that had lost only the store, the next request for each of its databases through another region got 504 after 20 s, or 503 after 10 s.
- **Cause:** A hint was dropped only after a request had failed, and the former owner used the whole deadline.
- **Fix:** The router ignores a hint whose node has a stopped heartbeat.
- **Cost:** One uncontended lock per use of a hint.
- **Test:** `failover/other-region-leaves-owner-without-store.slow.js`.
