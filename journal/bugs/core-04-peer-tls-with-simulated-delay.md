# Peer TLS with a simulated round trip spun forever

**Found by** the independent check of the core. Both nodes stopped answering at their first connection.

**Cause.** `DelayedSocket` inherited a `WaitForInput` that returns at once, so the TLS loop never yielded to the fibers that move its bytes.

**Fix.** It waits on its input queue. The only other sockets below TLS are the real and the simulated one, which both override it.

**Tests.** `core-04` in `tests/regressions/quick`.

**Cost.** None.
