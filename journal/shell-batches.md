# Scripts and migrations in the shell

## Batches

The shell sent one statement per round trip. From a region 120 ms away, on the `s3` profile and a busy machine:

| Script | Before | After |
|---|---|---|
| 200 inserts in a transaction | 24.8 s, and another writer got 429 | 1.06 s. `executeMultiple()` takes 0.54 s. |
| 200,000 inserts in a transaction, from a file and from a pipe | Not run: 7 hours at that rate | 9.8 s, 10.7 s |
| 20,000 inserts in autocommit mode | Not run | 1.7 s |

A `sequence` does not say which statement failed, and has no rows. So a batch is a Hrana `batch` in which each step requires the success of the previous one.
The rest is what a request shares between its statements:

| Shared | Rule |
|---|---|
| `max_result_bytes` | A query that exceeds it after other steps is sent again, first in its request. A write with `RETURNING` is alone. |
| The validation of hints, and freshness | A statement with a hint is alone. |
| The output, which can fail | No write follows a query. |
| One `get_autocommit` | `BEGIN`, `COMMIT` and `ROLLBACK` are followed by their text. Savepoints are alone. |
| The wait for input | The batch is sent as soon as a read would block. A timeout would let a slow producer expire its transaction. |
| The failure of the request | Not preserved: the error names a range of lines. |

The test's cases of where a script stops also pass with the shell that sent single statements.

## The foreign keys that a migration can affect

| Option | Outcome |
|---|---|
| Every table that a statement names | `UPDATE users SET name = ...` would read all children of `users`. |
| The bytecode of `EXPLAIN` | One more round trip per statement under the write lock, and it names B-trees, not columns. |
| The targets and assigned columns in the text, expanded through triggers and renames | Chosen. A property test compares it with SQLite's full check on random migrations. |

The check runs as `CREATE TEMP TABLE ... AS`, so that it has the timeout of a write, like the rebuild that it follows.

With 1 million parent rows, 3 million child rows and `read_statement_timeout = 500ms`, every migration below failed before:

| Migration | Now |
|---|---|
| An insert into an unrelated table | 0.05 s |
| An update of a parent's other column | 0.06 s |
| An insert into the child table | 24 s on a busy machine: `foreign_key_check` reads a whole table, however few rows have changed. |
