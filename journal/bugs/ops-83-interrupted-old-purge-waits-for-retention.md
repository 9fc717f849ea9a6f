# A purge that 0.2.0 began waits for the retention period (ops-83, open)

- **Found by:** the independent check of the fixes of ops-52 to ops-55.
- **Symptom:** If a 0.2.0 node crashes after a purge's tombstone and the client does not repeat the request, the layers stay for 25 hours instead of 1.
- **Cause:** The fix of ops-53. Release 0.2.0 stores no purge hint and no deletion marker, so that state has the same objects as its restorable deletion whose deleted manifest is lost.
- **Why it is open:** Collecting earlier would bring back that loss. Repeating the purge erases the layers at once.
- **Test:** `open/ops-83`, which is expected to fail.
