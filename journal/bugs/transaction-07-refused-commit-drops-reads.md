# A refused COMMIT let a concurrent transaction overwrite another commit (transaction-07)

- **Found by:** the [second independent check](../second-check-of-0.4.0.md), by reading the fix of `transaction-03`. No release had it.
- **Symptom:** A concurrent transaction read a row, and another commit changed it. A request with a `COMMIT` above `max_sql_bytes` and a second statement failed, and left the transaction open. Its later write committed.
- **Cause:** The end of a transaction without a write skips the validation, and drops the recorded reads before it runs. The test for a statement that is certain to succeed ignored its length.
- **Fix:** That test has the limit, and one of 4 KiB so that the text cannot exhaust the connection's memory. 19 other malformed or unusual first statements already kept the reads.
- **Tests:** `transactions/refused-commit-keeps-reads`.
