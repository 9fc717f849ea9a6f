# A replica stayed subscribed to an owner without the store (core-25)

- **Found by:** the independent check of the core.
- **Symptom:** After the takeover of a node that had lost only the store, its replicas never advanced, so bounded reads crossed regions.
- **Cause:** A replica reads the manifest again when its subscription ends. The former owner could not notice the takeover, and never ended it.
- **Fix:** A channel ends, and is not reopened, while its owner's heartbeat has stopped. Its replicas follow the store, where they find the next owner.
- **Cost:** After a late heartbeat, replicas subscribe again.
- **Test:** `failover/replica-leaves-owner-without-store.slow.js`.
