# The purge of a damaged manifest seals a healthy stream (ops-47, open)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** With heartbeats delayed by 50 or 300 ms, 15 of 15 purges sealed the owner's new stream. The node opened another, and no client saw an error.
  The stream of a starting node in another region was sealed too, in 2 of 2 runs. No committed script shows that case.
- **Cause:** `OpenStreamBeside` stores the trim mark before the heartbeat names the stream, and `FenceUnknownOwner` lists it in between.
- **Fix:** None was attempted. The fix of ops-42 introduced this, and stays because ops-42 lost an acknowledged write.
- **Tests:** `tests/regressions/open/ops-47-*.js`.
