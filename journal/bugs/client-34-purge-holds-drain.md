# A purge held a drain until its timeout

**Found by.** The independent check of the clients.

**Symptom.** A purge on a draining former owner got no response, and the drain took 30 s.

**Cause.** To trim its log, the node waited for a live stream, which a drain never opens.

**Fix.** A purge [overwrites its records in place](known-32-purge-leaves-log-segments.md), and does not wait for a stream that has stopped.

**Tests.** The script `client-34`.

**Cost.** None.
