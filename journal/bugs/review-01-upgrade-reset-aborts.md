# A connection reset during a WebSocket upgrade aborted the node

Found by the independent review against specifications (review-01) and the independent check of the clients (client-07).

## Symptom

SIGABRT within three attempts, without a token.

## Cause

The router answers every error with a response, also the failed write of the 101. The exchange checked that no response had begun.

## Fix

The exchange ignores or refuses a second response, and closes the connection, so no handler can turn a socket error into an abort.

The other checks in `src/` were read for input that reaches them:

| Checks | Finding |
|---|---|
| `generation.cc`, `commit_pipeline.cc`, `page_runs.cc`, `layer_builder.cc`, `snapshot_file.cc` | They concern values that this process computed. Stored and replicated records pass a decoder that returns errors. |
| `message_reader.cc` | The size of a buffer that the caller chooses |
| `jwt.cc`, `sha256.cc`, `compression.cc`, `tls.cc`, `websocket.cc` | Signing with the operator's key, or a failed allocation |
| `fiber_context.cc`, `linear_memory.cc` | Load reaches them by exhausting the mappings of the process. That is known-03. |

## Tests

`tests/regressions/streams/node-survives-reset-during-websocket-upgrade.js` and `client-07-*.js`, and `HttpServer.ClosesTheConnectionIfAnErrorFollowsTheStartOfAResponse`.

## Cost

None.
