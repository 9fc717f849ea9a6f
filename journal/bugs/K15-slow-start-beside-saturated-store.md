# A node did not start beside a saturated TLS store (K15)

- **Found by:** an independent check (a model).
- **Symptom:** A node became ready only after the load had stopped. With ten loaded nodes and a store that ran a fifth of the time, a new one was not ready after 40 s.
- **Cause:** The other nodes' timeouts closed their connections, and the store computed only handshakes.
- **Fix:** [Responses pay for connects](../store-recovery.md#handshakes). The same start took 10 s, in one run.
- **Tests:** `store.TlsOverloadTest.StoreServesRequestsAndNotHandshakes` covers the cause. No test starts a node.
