# A rebuild into a STRICT table committed orphans (check-603)

- **Found by:** an independent check (a model).
- **Symptom:** The referenced column had the type `ANY` in both tables, and only the copy was `STRICT`. The child key `'1'` no longer matched the parent 1, and the drop succeeded with foreign keys on.
- **Cause:** The fix of fleet-604 compared the rows only if the declared types differed. `ANY` has numeric affinity, except in a `STRICT` table.
- **Fix:** It also compares them for `ANY`.
- **Cost:** One more join for such a key.
- **Tests:** `RebuildGuardTest.KeepsAParentWhoseStrictCopyWouldNotConvertAChildKey`.
