# After a failed request, a client missed its own writes (client-113)

- **Found by:** the independent check of the clients.
- **Symptom:** After one error status, a bounded read of the shell or of `@tursodatabase/serverless` on a lagging replica missed that session's acknowledged write.
- **Cause:** Both continue on a new stream, which has no commit token. The shell sent its own token only with `.freshness` or `--min-token`, not for a statement's comment.
- **Fix:** The first request of the shell's new stream is linearizable if it has no token. For a request whose header has a nonzero bound, the node counts the stream's token as session state, and reports errors in a 200 response with a baton.
- **Cost:** Such a cursor, or pipeline with `get_autocommit`, no longer gets statuses such as 503. The shell makes one more round trip to the primary.
- **Second fix:** The [stream URL](../stream-urls.md) has the token. Until then, the driver lost its stream after a broken connection or a 401, and after any error status if its bounds are only comments in `batch()`. The failed request does not show that a later one will have a bound.
- **Failed attempt:** Errors in a 200 response for requests without a bound too. It was [undone](client-151-errors-lose-their-status.md).
- **Tests:** `drivers/serverless-keeps-checkpoint-after-error-status.js`, and the other scripts with this bug id.
