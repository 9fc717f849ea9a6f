# Stored SQL expands beyond the memory limit (ops-135)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** 48 concurrent pipelines of 100 KB, each of which executed one stored text 1,000 times, took a node with a limit of 1 GiB to 3 GiB. Reads of another database failed.
- **Cause:** `SqlStore::ResolveSqlTexts` copied the text into each step, up to 64 MiB, without a memory reservation.
- **Fix:** It sums the sizes, reserves memory as for a body of that size, and then copies, over HTTP and WebSocket. A refusal precedes every statement and aborts an open transaction, like other refusals. A single `ROLLBACK` is exempt.
- **Cost:** An expansion reserves four times its size, so a node with 256 MiB refuses the largest ones. One of 16 KiB or more is refused above 90% of `memory_limit`.
- **Test:** both `memory/refused-expansion-commits-nothing.slow.js`, `memory/stored-sql-expansion-fits-limit.slow.js` scripts, and `SqlStoreTest.OverloadRefusesExpansionExceptOfRollback`.
