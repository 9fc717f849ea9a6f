# An index on a vector function missed rows after the upgrade (core-601, client-601, ops-601)

- **Found by:** three independent checks (models), before the release.
- **Symptom:** After a restart from 0.4.0, lookups through an index on a distance found 56 to 82 of 200 rows, and no write rebuilt it.
- **Cause:** The change that gave the vector functions libSQL's bits was written before 0.4.0 and restored after it, without a new revision. `IndexKeysTest` missed it: its vectors had one block of 16 elements, for which both orders of addition are the same, and too few numbers for a rounding that differs once in 5,000.
- **Fix:** The new results start at format level 5, with another fingerprint in the file header ([extension-revision.md](../extension-revision.md)).
- **Cost:** At level 5, each index with a math or added function is compared with its table once. `STORED` columns keep their bits until their row is updated.
- **Tests:** `tests/sql/extension_revision_test.cc`, `IndexKeysTest.EqualThoseOfTheExtensionRevision`, `upgrade/indexes-follow-revised-functions.slow.js`.
