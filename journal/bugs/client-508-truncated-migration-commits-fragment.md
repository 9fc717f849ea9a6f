# A truncated `DELETE` was committed without its `WHERE` (client-508)

- **Found by:** an independent check (a model).
- **Symptom:** Input that ended after `DELETE FROM users` deleted 1,000 rows instead of 10, with exit code 0.
- **Cause:** The shell ran the text after the last semicolon as a statement. A producer that dies gives an ordinary end of input.
- **Fix:** `CheckNotTruncated` refuses a file or pipe that ends inside a statement or block comment: in a migration, in `wakedb job migrate` and in an import. A migration that has no statement, or ends inside Prisma's rebuild, is refused too. Any other piped script is refused if it ends inside a comment, or inside a statement that updates, replaces or deletes rows.
- **Cost and limits:** Requiring the semicolon of every piped statement would break `echo "SELECT 1" | wakedb shell NAME`. So outside a migration, a truncated `INSERT`, `CREATE`, `ALTER` or `DROP` still runs if it parses. `echo "UPDATE t SET x = 2"` now needs its semicolon.
- **Tests:** `tests/cli/migration.test.js`.
