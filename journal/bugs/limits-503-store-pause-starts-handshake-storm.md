# A store pause of 3 s started a lasting storm of TLS handshakes (limits-503)

- **Found by:** an independent check of 0.4.0 (a model), with ten nodes on a store of one core.
- **Symptom:** Connects rose from 90 to thousands a second, and the store computed only handshakes that had timed out.
- **Cause:** Each waiting request started a handshake. The pools then also opened spare connections for the demand of the backlog.
- **Fix:** A limit of pending handshakes for each client, commits included, and no spares for a backlog. See [pending handshakes](../store-overload.md#pending-handshakes).
- **Second fix:** the backlog still took over 15 s. [Timeouts now keep their connections, and responses pay for connects](../store-recovery.md#handshakes), with the tests `store.Fleets/TlsPauseTest.*`.
- **Cost:** After a network that dropped packets has recovered, the next connect can start up to 1 s later.
- **Tests:** `http.ConnectionPoolTest.FleetRecoversFromAPauseOfItsOrigin`, `overload/handshakes-end-after-store-pause.manual.js`.
