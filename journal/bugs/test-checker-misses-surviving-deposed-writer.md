# `history.detects_no_seal` failed at random

- **Found by:** `.ci/run` on a loaded machine, in 1 of 15 runs.
- **Symptom:** The build with the planted bug gave 25,144 violations, but none of `single-writer`.
- **Cause:** The checker reported that guarantee only if the lost write was acknowledged after the one that survived. In that run, the later acknowledgements survived.
- **Fix:** It also reports two concurrent writes that were acknowledged at one position. The test's faults, timing and seed are unchanged.
- **Test:** A minimal history in `checker.test.ts`. The failed run's record now violates `single-writer`.
