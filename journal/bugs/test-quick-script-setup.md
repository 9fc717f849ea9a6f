# Three quick scripts assumed a fast machine

- **Found by:** ten concurrent scripts on one shared core (client-29, ops-47), and reading (client-42).
- **Symptom:** A harness error before the trigger, in 1 of 10 such runs of each. client-42 was not seen to fail.
- **Cause:** The first wake of client-29 had to fit its `request_timeout` of 2 s, and ops-47 gave a node 20 s to start.
  client-42 sent its statements before the owner had handled SIGSTOP, so its transaction could commit.
- **Fix:** client-29 waits until the database answers, ops-47 has the usual 60 s, and client-42 waits until the process is stopped. The verdicts are unchanged.
- **Test:** client-29 and client-42 still fail on 0.2.0, which does not have the bug of ops-47.
