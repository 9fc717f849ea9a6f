# Dropping caches waits for a crashed process (ops-153, open)

- **Found by:** the independent check of the clients and tools.
- **Symptom:** `db sleep --drop-cache` gets 504 after 30 s, although every node is ready again.
- **Cause:** `OwnerControl::DropCaches` lists the nodes once, and retries a replaced incarnation until its deadline.
- **Why it is open:** It was found shortly before the release, and the 504 is safe. No fix was tried. One could end the retries once the node is down or has another incarnation.
- **Test:** `open/ops-153-*`, which is expected to fail.
