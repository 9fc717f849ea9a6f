# A prediction from SQL text ended a transaction (txn-501)

- **Found by:** an independent check (a model) of 0.4.0, with about 900 spellings of `COMMIT`. It is `transaction-08`, with a sibling that the fix of that bug missed.
- **Symptom:** After `COMMIT /*` and another statement, a concurrent transaction stayed open without its reads, and overwrote another commit.
  After `BEGIN`, `SELECT` and that statement in one request, `get_autocommit` was false, but the next write autocommitted and survived `ROLLBACK`.
- **Cause:** `StartsWithTransactionEnd` and `IsStatelessRead` predicted that the statement would succeed. The first then dropped the reads, and the second the connection.
  Three fixes (`transaction-03`, `-07`, `-08`) had each listed more ways to fail. The list has no end: a well-formed `COMMIT` also fails for its length, a NUL in a comment, an argument or a lack of memory.
- **Fix:** Text only selects an attempt, and SQLite's state after the statement decides.
  - `TryEndWithoutReads` runs the request in an empty transaction with `must_end_transaction`. Until SQLite has ended that, no statement gets a snapshot, and the program stops after its first statement. The upgrade then validates the reads and runs the request again.
  - A stateless read reports a transaction that is still open, and its session repeats it with a connection. A cursor that has already streamed cannot be repeated, so it aborts its stream.
  - `ParseTransactionControl` replaces the separate parsers in `statement_kind`, `transaction_tracker`, `program_effects`, `reuse_tracker`, `stream_state` and `transaction_program`. `Tokenizer` skips the same text as SQLite.
- **Not chosen:** Running the first statement alone as a probe. That is still a prediction, of its second execution. Splitting the request would renumber the steps that its conditions name.
  - In an aborted transaction, which SQLite no longer has, it compiles the statement that would end it. The new test found that a `COMMIT` above `max_sql_bytes` ended one.
- **Still decided by text:** The `ROLLBACK` of a stream that has lost its connection. The same decision produces the response there, so the client's view cannot differ.
- **Cost:** A read whose `COMMIT` fails runs twice. A `COMMIT` with a comment no longer needs validation.
- **Tests:** `database.TransactionEnd.*`, and `sql.TransactionControl.IsWellFormedIfSqliteCompilesIt`, which compares 100,000 spellings with SQLite's parser.
