# A truncated cursor gave a part of its rows without an error (client-501)

- **Found by:** an independent check (a model).
- **Symptom:** In a drain, `all()` of `@tursodatabase/serverless` returned 5,267 to 9,197 of 40,000 rows. Behind HAProxy with `option httpclose`, or during its reload, a crash sufficed.
- **Cause:** After `Connection: close`, Node 20's `fetch()` takes the end of the connection for the end of a chunked body. Each write ended at a line end, and the driver does not require the end of its step.
- **Fix:** Three parts, because each covers cuts that the others do not.

| Part | Covers |
|---|---|
| A chunked response to `fetch()` announces its connection's end by `Keep-Alive: timeout=0` | Any cut without a proxy: in a drain, past the connection limit, and after an interim response |
| Each write of an unfinished cursor ends after the first byte of a line. `FindPartSize` keeps the splits of a large write, also between nodes, away from line ends. | A node that stops between two writes, behind any proxy |
| `@wakedb/serverless` requires the step's end | Any cut behind any proxy |

- **Tests:** `drivers/cursor-writes-end-inside-lines.js`, `drivers/serverless-reports-truncated-result.slow.js`, `drivers/serverless-wrapper-keeps-results-and-transactions-whole.js`, `HttpServer.NeverTellsFetchThatAChunkedBodyEndsWithItsConnection`, `HttpServer.SplitsNoBodyNextToALineEnd`.
- **Cost:** A proxy that ignores `Keep-Alive` learns of the connection's end only when it closes, right after the last chunk.

## What no node can fix

With the stock driver, a cut inside a write is still silent if a proxy hides it and it falls on one of the two bytes at a line end (`open/client-501`). That needs a proxy that stops, or a node that stops while its socket is full.
The driver needs the baton's line, with its line end, before anything else, and accepts a response that ends there. So every valid response has a prefix that is a wrong answer.

`libsql` was tried behind a proxy that presents a truncated body as complete. It fails for a cut inside a line, so the second part covers it too, and it also accepts a cut at a line end.
Its native module exposes no entry of the cursor, so `@wakedb/libsql` cannot check the end. The other drivers use pipelines, whose truncated JSON never parses.

Withholding the result to send a `Content-Length` was considered, and not built. It helps only behind proxies that keep that header, and only up to a size that the node must hold in memory.
