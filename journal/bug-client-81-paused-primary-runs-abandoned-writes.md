# A paused primary starts abandoned writes that another node forwarded (client-81, open)

- **Found by:** the independent check of the clients.
- **Symptom:** A client sends ten writes of 300 kB through another node, and closes its WebSocket while the primary is paused. In 8 of 12 rounds, one of them replaced the application's later write. Writes of 20 kB did not.
- **Cause, from reading:** `PeerServer::HandleFrame` starts each call unless the peer connection has ended, and the `kCancel` frames wait behind the requests.
- **Fix:** None was attempted. After a pause, the primary would have to hold forwarded calls until it has read the connection's backlog. Refusing them instead would fail the open transactions of live clients.
- **Test:** `open/client-81-paused-primary-runs-abandoned-writes`.
