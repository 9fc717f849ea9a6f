# After failed writes, the disk cache stayed above its limit (core-608)

- **Found by:** an independent tester (a model), with a full disk.
- **Symptom:** 33 MB in a cache of 24 MiB.
- **Cause:** `SaveChanges` dropped its list of ranges to discard when the header's write failed.
- **Fix:** It discards them regardless, and keeps the ranges and the header's change for the next attempt after a failure.
- **Tests:** `store/disk-cache-shrinks-after-failed-writes.slow.js`.
