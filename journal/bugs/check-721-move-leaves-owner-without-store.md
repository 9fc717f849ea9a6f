# Without automatic failover, a move never deposes a region that has lost its store path (check-721, open)

- **Found by:** an independent check (a model).
- **Severity:** an outage that the runbook cannot end. No loss. **A regression of 995f020f**.
- **Trigger:** `region_failover_timeout = 0`. Both nodes of eu lose their path to the store, and still answer peers. The bucket of eu works. The operator moves a database to us.

| Build | Result |
|---|---|
| e200fd79 (2 of 2 runs) | Each move gets 504 and each write 503 (`timed out waiting for the release`), until the script ends after 81 s |
| c6889ed0, 0.4.0 | Move and write succeed in 1.3 s, 1.5 s |
| e200fd79, `CONTROL=1` (the nodes are killed) | 1.3 s |

The manifest already names us after the 504 (from reading), so the database then waits for an owner that cannot release it.

- **Cause (from reading):** a remote node that answers gets `has_failed` only through `IsInLostRegion`, which needs a failover offer. There is none with the timeout at 0.
  `BlocksMove` needs `IsUnreachable`, which is false while the owner answers. Not run: `RefreshOffers` also publishes none while every other node lacks spare capacity.
- **Suggested fix:** let `BlocksMove` also accept `HasHeartbeatStopped(owner)`. The operator has asked for the move, and the seal itself shows that the bucket accepts writes.
- **Test:** `tests/regressions/open/check-721-move-leaves-owner-without-store.manual.js`. No fix has been tried. The change that caused it stays, because the bugs that it fixed were worse.
