# An ordinary comment was refused as a hint (user-07)

- **Found by:** the independent check as a new user.
- **Symptom:** A script that starts with `/*+-----+` got 400.
- **Cause:** Every `/*+` comment was parsed.
- **Fix:** Only one that starts with `name=` or mentions a known field is parsed, so misspelled hints remain errors.
- **Tests:** `tests/regressions/freshness/boxed-comment-is-no-hint.js`.
- **Cost and limits:** None.
