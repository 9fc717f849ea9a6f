# A transaction whose SQL text changes can starve (transaction-05, fixed)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** With a different comment in each attempt, a transaction of 300 ms lost 15 of 15 attempts. With one text it commits in its fourth or fifth.
- **Cause:** Losses are counted by a checksum of the text.
- **Fix:** The keys are computed from the tokens without comments. One covers all literals and arguments, one each of the first six, and one none. A key without values alone is not enough: every equally slow success on another row resets it.
  Only the first key that reaches the threshold takes the lock, so transactions on other rows no longer do.
- **Tests:** `ConcurrentTransaction.AttemptsWithDifferentTextDoNotStarve` and `ProtectionFromStarvationSparesOtherRows`.
