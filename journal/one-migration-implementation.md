# One implementation of a migration

## Problem

`wakedb shell --migration` had a script reader, turned foreign keys off, and checked them at its end. The migrate job was written later as one program:
`BEGIN IMMEDIATE`, the name, the text as a `sequence`, `COMMIT`. It had none of the three, so a file that an operator had tried on one database destroyed data on all of them
(fleet-510, user-501, user-506). Prisma's `defer_foreign_keys` ON and OFF made it commit orphans, and Drizzle's rebuild of a referenced table failed.

## Where the shared code runs

| Option | Outcome |
|---|---|
| Refuse `PRAGMA foreign_keys` in a job | No generated rebuild could be applied to a fleet, and the other differences stay. |
| A new step kind that the primary runs for both | One request, but a new Hrana extension and peer format. The shell would still need its own code for nodes of 0.4.0, and could not stream a large script. |
| Keep the job's single program, and check every table | It reads every child table of 20 GB databases under the write lock, which client-77 had removed from the shell. The job would also refuse old orphans that the shell ignores. |
| The same classes over a function that runs steps | Chosen. `MigrationTransaction` begins, checks and commits. `MigrationValidator`, `StatementSplitter` and `ParseDotCommand` read. The shell supplies Hrana requests, and the job a `Session`. |

The job sends each statement as its own step, as the shell does. Concatenating them into a `sequence` was the first plan. But then SQLite splits the text again, and
`EXPLAIN SELECT $a(');COMMIT;SELECT $a(');` is one statement for `sqlite3_complete()` and three for the parser. As a step it fails with `SQL_MANY_STATEMENTS`. Steps also give errors their line.

The splitter now runs in nodes, on text from a token that is limited to one prefix. It called `sqlite3_complete()` on the whole statement at each semicolon of a trigger:
3 × 10^10 steps for 256 KiB of semicolons, by calculation. It now passes each byte once, and a property test compares it with the whole-statement call.

The job reads its record of names before the script and writes it afterwards. In the other order, `changes()`, `total_changes()` and `sqlite_schema` differ from the shell's.

## What still differs

- The last semicolon is optional in an argument and in the JSON field, whose lengths are known. `wakedb job migrate` checks the file before it sends it.
- A job finds the errors of the text before it starts. The shell reports an SQL error on an earlier line first.
- A query whose rows exceed `max_result_bytes` rolls the shell's migration back. A job discards the rows.
- A node of 0.4.0 that receives or continues a job runs the old code. A node of 0.5.0 sends no migration to one.

## The record of names

`drizzle-kit push` drops unknown tables, apart from four prefixes (user-502).

| Option | Outcome |
|---|---|
| Keep the name, and refuse every drop | Each push would warn of data loss and then fail, and Payload would stop at a prompt. |
| Store the names outside the file | They could not commit with the migration, and exports and restores would lose them. |
| Rename the table | A node of 0.4.0 would apply a migration again, and queries of the documented name would fail. |
| `libsql_wakedb_migrations`, with the old name as a table below level 5 and a view from then on | Chosen. A push drops the view, which loses nothing, and the next job creates it again. |

Between the upgrade and a database's next job, the old table is the only record. Its `DROP TABLE` is then refused, with the statement that keeps the names.

## Cost

A job's transaction is now interactive: 7 to 9 programs on the database's own node instead of one, and a sleeping database waits for its claim before the commit.
On 300 sleeping databases, the `local` store and two cores of a machine with a load average of 80, three jobs took 0.99, 1.51 and 0.98 s before, and 2.75, 1.23 and 1.12 s after.
That is too noisy for more than "about a fifth slower", and a fleet was not measured again. A script that relied on `ON DELETE CASCADE` in a job now fails without a change.

## Tests

`tests/cli/migration.test.js` runs 13 valid scripts with both line ends, 19 invalid ones and 60 seeded combinations, some truncated at a random byte, through both paths.
It requires equal schemas and rows, no orphan, and no change after a refusal. Each of its three parts fails on the code before the change.
23 variants of a migration file (other encodings, marks, line ends and white space) gave the same rows or the same error through both, apart from one with two errors, of which each path named another. Of 23 variants of a dump, none was misread.
