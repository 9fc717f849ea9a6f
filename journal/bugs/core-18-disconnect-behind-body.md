# A resumed node executed abandoned writes with large bodies

**Found by.** The independent check of [lifecycle-03](lifecycle-03-paused-node-executes-abandoned-requests.md).

**Symptom.** After a pause of 7 s, 16 of 16 abandoned writes of 300 kB took effect.

**Cause.** The end of the connection waited behind the rest of the body in the client's kernel, so it was missing when the head was read.

**First fix.** For a request whose head was 1 s old, the node asked the kernel again after the body. 5 of 864 writes of 1 MB still took effect.
The guess was that reading the head had reset the request's age. Logging disproved it: all were old, so the end arrived just after the body.

**Fix.** Three changes, of which the last two close gaps that the search for the first one showed.

| Case | Change | Test |
|---|---|---|
| The end follows the body | If the head was 1 s old, or two reads were 1 s apart, the node waits up to 300 ms for the end after the body. | `HttpServer.CancelsAStalledRequestWhoseDisconnectFollowsItsBody`, `failover/pause-drops-abandoned-large-write.slow.js` |
| A pause starts just after a response, and counted as a wait for that response. The next request, of any size, seemed new. | The wait ends when the last write of the response begins. | `failover/pause-between-reads-drops-write.slow.js` |
| The end of a WebSocket waits behind further messages | For input that is 1 s old, the node sends a ping and waits up to 300 ms. A closed socket answers with a reset. | `failover/pause-drops-abandoned-websocket-write.slow.js` |

Refusing every old request with an incomplete body was rejected, because a loaded node would refuse uploads whose clients still wait.

**Cost and limits.** Such a request of a live client takes 300 ms longer. If the network delays the end of the connection by more than that, the
request equals one whose client still waits.
