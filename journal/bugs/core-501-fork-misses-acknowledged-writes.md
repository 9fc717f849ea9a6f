# A fork or export lacked acknowledged writes after a takeover of a retained claim (core-501)

- **Found by:** an independent check of 0.4.0 (a model), with a region that failed over and returned.
- **Symptom:** A fork got 201 and had none of its source's last rows.
- **Cause:** A node answered a request to flush with success whenever it had a claim in memory, also one that another node had taken over. That node's tail was still unflushed.
- **Fix:** `ReleaseClaim` reports whether the manifest had no owner. Otherwise the request continues with the takeover. C9 says so, and `wakes.pml` fails without that rule (`NO_C9_ANSWER`).
- **The other readers of a claim:** a resumed epoch needs F1 before any answer. A status reads the manifest after the release. A subscription only starts the release, and C6 only forgets the claim. The wake was [`lead-501`](lead-501-outdated-retained-claim-crashes-node.md).
- **In the simulation:** it missed the bug, because its databases were too busy to retain a claim, and no fault let a node reach manifests without reading its seal. See [idle databases](../simulation.md#idle-databases).
- **Tests:** `simulation.detects_outdated_claim_answers_flush`, `database.RetainedClaim.ThatWasTakenOverDoesNotAnswerAFlush`, `failover/export-after-region-returns-is-current.slow.js`, `failover/fork-after-takeover-of-claim-is-current.manual.js`.
