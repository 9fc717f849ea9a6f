# After a shared outage of a TLS store, commits resume 4 s later than before, and a healthy node can be deposed (check-723, open)

- **Found by:** an independent check (a model).
- **Severity:** availability. A false takeover fails the node's open transactions. No loss. **A regression since c6889ed0, by reading of 7fd850ef** (not bisected).
- **Trigger:** three nodes, profile `standard`, TLS. For 10 s the store's load balancer has no backend: its open connections, and those that it accepts meanwhile, never answer. Later connections work at once.

| Build | Outages with a resignation and takeover | Commits resume after |
|---|---|---|
| e200fd79 | **5 of 46** | 2.7 to 8.4 s, over half of them above 5.5 s |
| c6889ed0, run at the same time | 0 of 27 | 2.0 to 3.2 s |
| e200fd79, `CONTROL=1` (the dead connections are reset) | 0 of 10 | 2.5 to 3.2 s |
| Five nodes: e200fd79; c6889ed0; 0.4.0 | 0 of 24; 0 of 12; 0 of 6 | 5.8 to 8.8 s; 2.4 to 4.5 s; 1.4 to 2.3 s |

The machine was loaded, equally for all builds. The slower recovery shows in every run. The takeover is intermittent, so its counts alone are weak evidence of a regression.
Outages of 1 to 7 s had no takeover, and recovered in up to 5.7 s instead of 3.3 s.

- **Cause (from reading):** the connect timeout rose from 3 s to 15 s, so the dead handshakes stay pending after the outage. While two are pending, `GetConnectCost` allows only a probe,
  every 4 s if the host has accepted the last one. Each client of each node has its own phase, so one can stay blocked for 4 s after the peers' have recovered.
  The node then fails its probes against their reference, and resigns. One cause was `PUT cluster/probes/log/us/0 ... deadline exceeded while connecting`.
- **Suggested fix:** let a fast handshake of any client of the bucket end the others' wait. Do not count a probe that got no connection because of the node's own throttle (`is_unsent`) towards a resignation.
- **Test:** `tests/regressions/open/check-723-shared-tls-outage-deposes-healthy-node.manual.js`. No fix has been tried. The change that caused it stays, because the bugs that it fixed were worse.
