# A superseded attempt stored a layer again after a purge (core-100)

- **Found by:** the independent check of the core. It is a regression of the fix of core-76.
- **Symptom:** The store delayed layer PUTs by 20 s. A probe stored the layer, a purge erased it, and the earlier attempt stored it again.
- **Cause:** After a probe succeeded, the pending attempt stayed open until its doubled timeout. Only GETs could be cancelled.
- **Fix:** A request that succeeds after sending a probe cancels its other attempts, which resets their connections.
- **Cost:** One connection per cancelled attempt.
- **Limits:** A store may still execute a request whose connection was reset (ops-36).
- **Test:** `purge/superseded-attempt-stores-nothing.slow.js`.
