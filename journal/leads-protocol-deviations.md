# Leads about smaller protocol deviations (K40) and repeated crashes (K29)

| Lead | Outcome |
|---|---|
| A malformed ping drops the connection without a close frame | Fixed for every frame that wslay cannot parse: the node closed the socket before it wrote the frame that wslay had queued. That frame has no status code. `AnswersAMalformedPingWithACloseFrame` shows it. |
| A client's close code 1012 is answered with 1002 | Unchanged. wslay 1.1.1 replies before any callback sees the code, which RFC 6455 does not define. The connection closes either way. |
| A `store_sql` past a limit fails its whole pipeline | Intended. The requests behind it would refer to a missing text, and a refusal must have no effect. |
| An unknown method or transfer coding gets 400, not 501 | Intended. The RFCs only recommend 501, and `@wakedb/client` must take a 5xx without a known code for an unknown outcome. |
| A query that crashes a node reaches others through a client's retries, or a replica's warming | Unchanged, and not reproduced: no known query crashes a node, because SQLite's faults end in its sandbox. `@wakedb/client` promises to retry each 503. A replica cannot wait for the primary's answer before it warms, because that goes to the session's node. |
