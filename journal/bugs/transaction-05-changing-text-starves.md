# A transaction whose SQL text changes can starve (transaction-05, open)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** With a different comment in each attempt, a transaction of 300 ms lost 15 of 15 attempts. With one text it commits in its fourth or fifth.
- **Cause:** Losses are counted by a checksum of the text.
- **Possible fix:** Compute it from the tokens, without comments and literals.
- **Tests:** `open/transaction-05-*`.
