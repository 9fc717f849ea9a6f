# A sequence that was classified as a read committed (review-04)

- **Found by:** the independent code review.
- **Symptom:** `SELECT $a('); INSERT ...` committed and got 503.
- **Cause:** The tokenizer did not know SQLite's parameter form `$name(...)`.
- **Fix:** It reads that form. Independently, `BeginWrite` refuses a request that was routed as a stateless read.
- **Tests:** `tests/regressions/streams/committed-sequence-is-not-retryable.js`.
- **Cost and limits:** None.
