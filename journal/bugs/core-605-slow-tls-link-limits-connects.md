# A slow link to a TLS store limited its connects for good (core-605)

- **Found by:** an independent tester (a model), before 0.5.0. No release had it.
- **Symptom:** With 1.5 s more for each response, 40% of a node's cold reads got 429.
- **Cause:** `ConnectThrottle` took every handshake of 500 ms above the fastest ever for a saturated store.
- **Fix:** If two connects that started under the lowest limit are equally slow, their duration becomes the baseline, and the limit ends. A queue drains at that limit, so its connects get faster. The next fast connect lowers the baseline again.
- **Rejected:** a limit that falls only on timeouts. By then the store's queue is 3 s, and requests time out after 1 s, which closes their connections.
- **Tests:** `http.ConnectionPoolTest.SlowPathLimitsConnectsOnlyBriefly`, `store/slow-tls-link-serves-reads.manual.js`.
