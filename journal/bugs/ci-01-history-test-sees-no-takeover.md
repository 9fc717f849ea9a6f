# The history test failed at random, and ignored late takeovers (ci-01)

- **Found by:** CI, and an independent check (a model) that repeated the test under CPU contention: 1 of 8 runs.
- **Symptom:** `FAILED: no takeover happened`, which the summary of `.ci/run` omitted.
- **Cause:** A clock fault had left the only successor ineligible. See [the decision](../required-takeovers.md).
- **Fix:** The driver restores the assumptions of `progress` before it requires a takeover, and requires every one. The summary repeats violations, missing coverage and failures.
- **Tests:** `history.default_settings`, `history.detects_missed_takeover`.
