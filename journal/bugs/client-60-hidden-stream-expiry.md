# The serverless driver lost its temporary tables silently (client-60)

- **Found by:** the independent check of the client fixes.
- **Symptom:** After a retryable error, a `DELETE` for a temporary table emptied the main table of that name.
- **Cause:** After a failed cursor, the driver sends `get_autocommit` and hides its status. That request got the stream's only `STREAM_EXPIRED`.
- **Fix:** It gets its error in a 200 response with a baton, so the next statement fails.
- **Tests:** `tests/regressions/drivers/serverless-keeps-temporary-tables.slow.js`.
- **Cost and limits:** None.
