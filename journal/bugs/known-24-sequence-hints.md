# A sequence ignored the hints of later statements (known-24)

- **Found by:** the check of the project's own records.
- **Symptom:** A pipeline ran before the `min_token` of its second statement.
- **Cause:** Only the start of each step was parsed.
- **Fix:** Each statement is parsed. A comment also can no longer lower a header (`CommentCannotLowerAHeader`).
- **Tests:** `tests/regressions/freshness/sequence-obeys-later-hint.slow.js`.
- **Cost and limits:** A comment with a looser bound than its header gets the header's.
