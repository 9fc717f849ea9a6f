# A dump that is cut between statements is imported (known-38, open)

- **Found by:** the project's design review, by reading.
- **Symptom:** `wakedb db import` exits with 0, and the database lacks the rows after the cut.
- **Cause:** A SQL script has no length and no end mark.
- **Tests:** `tests/regressions/open/known-38-*.js`.

## Why no importer can fix it

File A is a complete script: `CREATE TABLE`, then one `INSERT`. File B had a second `INSERT`, and lost that line. The two files have the same bytes.
A must be imported, so B is too.

| Alternative | Why it fails |
|---|---|
| Require an end mark, or one transaction around the script | It refuses A, and with it every schema or seed file that was written by hand. |
| Require a flag for such scripts | It breaks their imports, and B is imported once the flag is given. |

The importer refuses a cut inside a statement or transaction, and one before the first table. `sqlite3 FILE .dump` creates all its tables
inside one transaction, so no cut of its output loses a row silently.
