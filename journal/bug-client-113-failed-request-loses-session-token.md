# After a failed request, a client missed its own writes (client-113, partly open)

- **Found by:** the independent check of the clients.
- **Symptom:** After one error status, a bounded read of the shell or of `@tursodatabase/serverless` on a lagging replica missed that session's acknowledged write.
- **Cause:** Both continue on a new stream, which has no commit token. The shell sent its own token only with `.freshness` or `--min-token`, not for a statement's comment.
- **Fix:** The first request of the shell's new stream is linearizable if it has no token. The node counts the stream's token as session state, and reports errors in a 200 response with a baton.
  That includes requests without a bound, because a later one can have a bound in a comment or in its own headers.
- **Cost:** With a baton, a cursor or a pipeline with `get_autocommit` no longer gets statuses such as 503, or `Retry-After`. The shell makes one more round trip to the primary.
- **Still open:** The driver loses its stream after a broken connection, and after the errors that remain statuses (`docs/api.md`), such as a 401.
- **Why no server can fix the broken connection:** The driver's next request has no baton, and equals the first request of a new connection. A node could only make every such request linearizable.
  Then a connection that makes one read would never use a replica, and none could start while the primary is unreachable.
- **Tests:** `slow/client-113-*` and `quick/client-113-*`; `open/client-113-*` for the remainder.
