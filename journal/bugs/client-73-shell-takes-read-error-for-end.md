# The shell took a read error for the end of its script (client-73)

- **Found by:** the independent check of the clients.
- **Symptom:** With a directory as stdin, the shell applied nothing and exited with 0. After an error inside a script, it committed a `DELETE` without its `WHERE` line.
- **Cause:** `std::cin` reports a failed read as the end of the input.
- **Fix:** `Shell::RunLines` tests `ferror(stdin)` before it uses a line. The import of a dump already did.
- **Tests:** `tests/regressions/shell/reports-read-error-of-script.js`.
- **Cost and limits:** None.
