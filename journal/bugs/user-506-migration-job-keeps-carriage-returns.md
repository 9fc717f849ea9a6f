# `wakedb job migrate` kept the CRs of a CRLF file (user-506)

- **Found by:** an independent check (a model).
- **Symptom:** A string of two lines had a CR, so an `UPDATE` matched no row. A Latin-1 file got an error about JSON.
- **Cause:** The command sent the file's bytes, and the job did not use the shell's reader.
- **Fix:** Both read with `StatementSplitter` ([one implementation](../one-migration-implementation.md)). Only the node converts the line ends, because a second conversion would also remove the first CR of CR CR LF.
- **Cost and limits:** A CRLF script that is sent to `POST /jobs` is converted too.
- **Tests:** `tests/cli/migration.test.js`.
