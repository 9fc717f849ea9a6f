# A substitute that is cut off from the returned region can keep a database indefinitely (check-724, open)

- **Found by:** an independent check (a model).
- **Severity:** low. The primary region gets 503 for its own database while the partition lasts, and the substitute's clients still work. No loss.
  **A regression of 995f020f**, and partly its intended cost (core-502). It turns the known `core-506` from a delay into an outage.
- **Trigger:** us-1 substitutes for eu. eu-1 returns while the peer link is down. Both reach both buckets. Clients of us-1 keep overlapping read transactions open.

| Build | First write through eu-1 |
|---|---|
| e200fd79 (2 of 2 runs) | 503 until the script ends after 70 s |
| e200fd79, autocommit writes instead of transactions (one run of a variant) | After 23.7 s, because the substitute learns of the return only from its next listing of heartbeats (up to 30 s apart) |
| c6889ed0, 0.4.0 | After 3.0 s, by a takeover |
| e200fd79, `CONTROL=1` (no partition) | After 0.3 s |

- **Cause (from reading):** `BlocksMove` never deposes an owner whose `substituted_region` is the primary region, because that owner "releases the database by itself".
  `HandBackDatabases` gives up on a busy one. `db move NAME eu` changes no region, so it should not help either (not run).
- **Suggested fix:** fix `core-506` (after some attempts, roll back like a move). Also read a dead region's heartbeats every few seconds while substituting for it.
- **Test:** `tests/regressions/open/check-724-cut-off-substitute-keeps-database.manual.js`. No fix has been tried. The change that caused it stays, because the bugs that it fixed were worse.
