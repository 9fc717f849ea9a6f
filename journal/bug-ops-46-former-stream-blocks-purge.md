# A former stream blocks the purge of a damaged manifest (ops-46, open)

- **Found by:** the independent check of the fixes of ops-42 to ops-45.
- **Symptom:** Each such purge gets 500 `CORRUPT` if any trim mark is damaged, or if a region changed its bucket under 0.2.0.
  A dead node's damaged heartbeat has that effect too, and had it before the fix of ops-42.
- **Cause:** `FenceUnknownOwner` must read every trim mark, and marks are never deleted. By reading, sealing looks for a mark in its region's current bucket, not where it was listed.
- **Fix:** None was attempted. The fix of ops-42 introduced this, and stays because ops-42 lost an acknowledged write.
- **Tests:** `tests/regressions/open/ops-46-*.js`.
