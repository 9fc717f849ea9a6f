# The import of a dump with VACUUM failed (check-604)

- **Found by:** an independent check (a model), with the existing tests. No release had it.
- **Symptom:** `wakedb db import` of a dump that runs `VACUUM` failed with `invalid call of the host`.
- **Cause:** The fix of txn-601 added `kHostRecordRootPageChange`. The guest's second host, `LocalDatabase`, did not know the call.
- **Fix:** `LocalDatabase` ignores it, because it reserves no rowids.
- **Cost:** None.
- **Tests:** `a dump can set the file format, roll back to a savepoint, sort and vacuum` and `an invalid dump creates nothing` in tests/cli/import.test.js.
