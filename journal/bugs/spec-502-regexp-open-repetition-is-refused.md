# `REGEXP` refused `{m,}` (spec-502)

- **Found by:** an independent check (a model).
- **Symptom:** An imported table with `{2,}` in a `CHECK` refused every write. `{1,128}` of a class was too big.
- **Cause:** SQLite 3.53's `regexp.c` takes a missing upper bound for 0, copies every range of a repeated class, and compares a doubled capacity with its limit.
- **Fix:** That of [txn-507](txn-507-regexp-class-swallows-closing-bracket.md). A class is one state, and the limit is 8,192 states.
- **Cost:** It starts at format level 5, because a node of 0.4.0 could not write a table with such a pattern.
- **Tests:** `tests/e2e/function_references.test.js`, `import/check-with-open-repetition-accepts-writes.js`.
