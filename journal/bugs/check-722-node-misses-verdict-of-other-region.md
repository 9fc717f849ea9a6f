# A node that has missed another region's verdict keeps routing to the failed node (check-722, open)

- **Found by:** an independent check (a model).
- **Severity:** 503 through one node, with no end in sight, although the region has a healthy node. No loss. **A regression of 995f020f**.
- **Trigger:** default settings. eu-1 loses its region's network (the store and eu-2), and us-1 still reaches it. eu-2 declares it failed. Then us-1 restarts, as in a deployment.

| Build | Result |
|---|---|
| e200fd79 (3 of 3 runs) | The 8 of 12 databases that eu-1 owned get 503 through us-1 until the script ends, 60 s after the restart. us-1 counts no down node. They work through eu-2 at once. |
| c6889ed0, 0.4.0 | All work in 1.3 s |
| e200fd79, `CONTROL=1` (no restart) | All work in 1.3 s |

- **Cause (from reading):** the witness announces its verdict once. Only the failed node repeats it (`FindFailedHeartbeat`), and eu-1 never heard it.
  eu-2 also omits an ended member from its reachability report, so `IsDown` is false elsewhere. us-1 sees the stop, but eu-1 answers its probes, so it never sets `has_failed`.
  A pause or partition of us-1 during the announcement should do the same (not run).
- **Related:** with eu-1 on 0.4.0 and only its store path cut, a restarted us-1 also lists it as `active`, because 0.4.0 repeats no verdict. Queries work there, since eu-1 forwards them.
- **Suggested fix:** let the witness repeat its verdict, for example in its answer to a node that announces that stop, or in its stored heartbeat.
- **Test:** `tests/regressions/open/check-722-node-misses-verdict-of-other-region.manual.js`. No fix has been tried. The change that caused it stays, because the bugs that it fixed were worse.
