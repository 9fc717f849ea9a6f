# Large results failed through another node (stress-04)

- **Found by:** the independent stress check.
- **Symptom:** A response or row above 64 MiB got 503 or 413.
- **Cause:** Each was one peer message.
- **Fix:** Bodies are sent in chunks, and rows in fragments.
- **Tests:** `tests/regressions/memory/large-forwarded-result-succeeds.slow.js`.
- **Cost and limits:** Fragments need format level 3.
