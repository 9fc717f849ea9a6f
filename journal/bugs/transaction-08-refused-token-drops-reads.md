# A COMMIT with a token that SQLite refuses let a transaction overwrite another commit (transaction-08)

- **Found by:** a review of the fix of `transaction-07`, with 34,000 generated spellings of `COMMIT` and `ROLLBACK`, of which 163 lost an update. Release 0.4.0 has it.
- **Symptom:** As in `transaction-07`, after a first statement with a vertical tab at the start of its white space, or with `/*` as its last two bytes.
- **Cause:** `Tokenizer` skips both and SQLite refuses both, so the statement counted as certain to succeed.
- **Fix:** Two fixes had each listed one more way to fail. Now only a text of letters and plain white space skips the validation, and every other is validated.
- **Tests:** `database.ConcurrentTransaction.EndWithATokenThatSqliteRefusesLosesNoUpdate`.
