# A revocation that missed a node looked complete

**Symptom.** The response was the same whether or not a cut-off node could go on serving reads with the revoked tokens. Only the log told.

**Fix.** The response to a revocation or deletion has `unreached_nodes` and `revocation_effective_at`, 60 s after the broadcast began: R5 lets that node start reads for 30 s, and run them for another 30 s.
A node that is down counts too. A stopped heartbeat does not show that its process has ended, and a refused connection can be a firewall's.

**Tests.** `Revocation.ReportsWhenItTakesEffectOnANodeThatItMissed`, and `tests/regressions/auth/revocation-names-unreached-node.js`.
