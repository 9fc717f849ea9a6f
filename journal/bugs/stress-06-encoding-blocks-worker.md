# One SELECT blocked a shared worker for seconds (stress-06)

- **Found by:** the independent stress check.
- **Symptom:** Writes of other databases got 504 while a node encoded 120 MB of invalid UTF-8. `leads-cluster.md` has the other half, the silenced probes.
- **Cause:** The encoder yielded only between rows. The analysis of a program's text, which precedes SQLite's time slices, never did.
- **Fix:** Work on a client's text yields every 128 KiB: within a text in `AppendJsonString`, the Base64 encoder and `Tokenizer`, and between texts through `TextSlicer`.
  A WebSocket cursor encodes into its own buffer, because fetches run during those yields.
  A counter per thread would need no `TextSlicer`. It was rejected because any small text could then suspend, and a simulation would depend on the previous one.
- **Tests:** `tests/regressions/overload/result-encoding-yields-worker.slow.js`, `TextSlicingTest`, `HranaWebSocketTest.FetchesDuringTheEncodingOfALargeRowGetWholeEntries`.

The longest wait for `/healthz` on a node with one thread, in one run on a loaded machine:

| Request | Before | After |
|---|---|---|
| A cursor with two values of 60 MB of invalid UTF-8 | 4,864 ms | 168 ms |
| 300 such values of 100 KB | 1,114 ms | 25 ms |
| 8 `sequence` requests of one stored text of 8 MiB of `;` | 3,306 ms | 87 ms |
| 600 of 100 KB | 2,436 ms | 19 ms |
| One `sequence` of 31 MiB of `;` | 1,339 ms | 41 ms |
| 99,990 errors that quote control characters | 428 ms | 127 ms |
| 1.5 million arguments | 200 ms | 202 ms |

- **Cost and limits:** Decoding a request and copying a buffer do not yield. `max_request_bytes` and the limit on a row bound them.
