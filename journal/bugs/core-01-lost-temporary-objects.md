# A stream lost its temporary tables silently (core-01)

- **Found by:** the independent check of the core.
- **Symptom:** `DELETE` on a lost temporary table emptied the main table of that name.
- **Cause:** The session inferred temporary objects from a binding outside a transaction.
- **Fix:** It infers them from the SQL text of each program that leaves a binding (`AnalyzeEffects`). A flag from the primary was rejected,
  because a 0.2.0 primary would not send it.
- **Tests:** `tests/regressions/streams/reports-lost-temporary-objects.js`.
- **Cost and limits:** A failed `CREATE TEMP` in a transaction that is then lost also ends the stream.
