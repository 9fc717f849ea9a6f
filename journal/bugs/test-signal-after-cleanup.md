# The script of client-21 signalled a process that it had killed

- **Found by:** the review of the slow scripts for random failures.
- **Symptom:** `harness error: kill ESRCH` after the verdict, in every run under a parent that reaps orphans at once.
- **Cause:** The test was wrong. Its exit handler sent SIGCONT to a node after the harness had killed the cluster. That succeeded only while the node was a zombie.
- **Fix:** The handler is removed, because SIGKILL also ends a stopped process. The faults and the verdict are unchanged.
- **Tests:** The script passes under that parent, and still fails on 0.2.0.
