# The test of revocations on a slow clock checked nothing (tests-01)

- **Found by:** reading its output during the work on `record-501`.
- **Symptom:** `auth/revocation-holds-on-slow-clock` passed with three 400s.
- **Cause:** The harness set `public_url` only for the path of this build, and that test starts it through a wrapper. The verdict named only the statuses of the original bug.
- **Fix:** Every binary from 0.4.0 on gets the setting, and the verdict requires 401, 200 and 401. The product passes.
