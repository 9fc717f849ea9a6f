# A pattern of unclosed groups overflowed the stack (sql-603)

- **Found by:** an independent check (a model).
- **Symptom:** `regexp()` with 4,096 opening parentheses failed its whole request with `LIMIT_EXCEEDED`, instead of one statement with `unmatched '('` as in 0.4.0. An end user's search text can be such a pattern.
- **Cause:** The new compiler uses more stack for each open group.
- **Fix:** A group fails at once if fewer bytes remain than groups are open, so no pattern recurses deeper than a valid one.
- **Cost:** None.
- **Test:** `REGEXP accepts long repetitions, and names a syntax error` in `tests/e2e/function_references.test.js`.
