# A drizzle-kit migration filled a renamed column with its own name (client-72)

- **Found by:** the independent check of the clients.
- **Symptom:** A migration that renamed a column and rebuilt its table succeeded, and every value became the text `full_name`. On a local libSQL file it fails.
- **Cause:** The tool copies the rows with `SELECT "id", "full_name"` before that column exists, and SQLite takes an unknown name in double quotes for a string.
- **Fix:** If an `INSERT ... SELECT ... FROM` has two identical column lists, SQLite gets the source names in backticks, so a missing one is an error.
  Turning such strings off was rejected: stored views and triggers, and applications, rely on them. The build script of libSQL's server
  (`libsql-ffi/build.rs` at 02b9e82) does not turn them off either.
- **Tests:** `tests/regressions/drivers/drizzle-rename-keeps-column.slow.js`, `TableCopyTakesNoMissingColumnForAString`.
- **Cost and limits:** Such a migration fails, and its SQL must be corrected. That includes one that adds a column during a rebuild, even of an empty table. In any other statement,
  a misspelled name is still a string, and so is a name that contains a double quote or backtick.
