# A write with a statement journal committed after an ignored timeout (client-135)

- **Found by:** reading the guest during the fix of client-130. It is a regression of the fix of sql-140, and was in no release.
- **Symptom:** `INSERT INTO log SELECT * FROM pragma_integrity_check('documents')` committed a row, although its timeout had interrupted the scan of the FTS4 table. The column of `log` was `NOT NULL`.
- **Cause:** `hooks.sed` inserted a bit before `Vdbe::usesStmtJournal`. The other files of the guest use the unchanged struct, so `IsWriteOverLimit()` read `usesStmtJournal` as `readOnly`.
- **Fix:** New bits follow those of SQLite, in the struct's padding.
- **Cost:** None.
- **Test:** `LimitsTest.AnIgnoredTimeoutFailsAWriteWithAStatementJournal`.
