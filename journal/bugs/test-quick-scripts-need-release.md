# Quick scripts needed a build of 0.2.0

- **Found by:** CI, on a fresh machine.
- **Symptom:** the scripts of sql-100, sql-104 and sql-110 ended `make test` with `ENOENT` for the binary of 0.2.0.
- **Cause:** only `make test-slow` builds the earlier releases. Local runs of `.ci/run` passed, because their clone kept those builds from an earlier run.
- **Fix:** the three scripts are in `tests/regressions/slow`, unchanged.
- **Test:** `quick.test.js` gives its scripts a path to the earlier releases that does not exist, so such a script fails in every checkout.
