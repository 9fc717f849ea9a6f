# The shell committed a truncated redefinition (client-45)

- **Found by:** the independent check of the clients.
- **Symptom:** Input that ended after the `DROP TABLE` of a Prisma migration was committed, with exit code 0. So was a migration that `.quit` ended.
- **Cause:** The end of the input committed every transaction that the shell had begun.
- **Fix:** It commits only with `--migration`, and not after `.quit`.
- **Tests:** `tests/regressions/shell/truncated-redefinition-commits-nothing.js`, and the migration test of `tests/cli/shell.test.js`.
- **Cost and limits:** With `--migration`, a script that is cut between statements is [a valid script](known-38-truncated-dump.md).
