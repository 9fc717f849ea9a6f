# The first concurrent inserts of a primary can conflict (transaction-04, open)

- **Found by:** the [independent attempt to break isolation](../check-of-isolation.md).
- **Symptom:** One conflict among 2,067 commits of transactions that only insert. It came on a table without `AUTOINCREMENT`.
- **Cause:** Writers report such a table's rowids only after the primary's first interactive transaction. That transaction does not see an earlier insert that is still unconfirmed, and reserves the same rowid.
- **Possible fix:** Track all tables from the start if `transaction_mode` is `concurrent`.
- **Tests:** `open/transaction-04-*`.
