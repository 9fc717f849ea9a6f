# A resumed node executed requests that had waited in its sockets

**Found by.** The independent checks of the clients and of backups, as the limits of client-21 and backup-14.

**Symptom.** A write, restore or deletion took effect when a paused node resumed, long after its client had timed out.

**Cause.** A request's age counted from when the node read it, so `cancellation_delay` protected a request of any real age. The WebSocket and
peer servers started the buffered requests before they read the end of the connection.

**Fix.** The HTTP server asks the kernel when the request arrived (`TCP_INFO`). It cancels the request before its handler starts if it is 1 s
old and its client has disconnected, or if it is 10 s old, which covers a proxy that keeps its connection open. The other two servers start no
request of a connection that has ended. The first attempt missed WebSockets: after a pause, a read's timer expires before the poller has
reported the end, so such a read now asks the kernel. A plain 503 from the HTTP server was rejected, because a driver would drop its baton and continue
outside its transaction. Closing all connections after a detected pause was rejected, because a loaded machine would trigger it.

The independent check of this fix found that creations, forks, imports and undeletions ignored the cancellation (core-17). Every
administration request now tests it before its handler (`tests/regressions/failover/pause-drops-abandoned-creations.slow.js`).

**Tests.** `tests/regressions/failover/pause-drops-abandoned-requests.slow.js`, in which each of the five kinds of request took effect before.

**Cost and limits.** One system call for a request on a connection that is new or was idle for 1 s. A request that waits 10 s for a paused node
gets 503, also if its client still waits. No server can exclude every late write: a request that the network or a proxy delays, or that the
sender's kernel retransmits to a paused virtual machine, equals a new one. So can one that a node had started to forward when it was paused.
Only a precondition from the client excludes these, such as `WHERE version = ?` or `?id=`. The outcome stays "once or not at all".
