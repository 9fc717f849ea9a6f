# Checking an imported schema

## Problem

A libSQL file with an index on `libsql_vector_idx(...)` passed import and `verify`, and `count(*)` then returned 0 for 2 rows. libSQL keeps
that index's B-tree empty. SQLite tolerates unknown functions while it loads a schema, and counts the entries of the smallest index.

## Options

| Option | Outcome |
|---|---|
| Search the SQL for libSQL's names | Misses every other extension. |
| `PRAGMA integrity_check` | Reads up to 64 GiB back from the store, with a lookup for each index entry. |
| Run each `CREATE` on an empty database | Views, triggers and defaults are not resolved at creation, and it needs a writable database. |
| Compile statements that use each object | Chosen. A whole import of 2,000 tables with 4,000 indexes took 0.4 s. |

| Object | Statement |
|---|---|
| Index | `REINDEX` |
| Table, view or virtual table | `SELECT * ... UNION SELECT * ...`, which needs each column's collation |
| Full-text tokenizer | A `MATCH` query, the only one that runs |
| Default, `CHECK`, stored column, trigger | `INSERT`, `UPDATE` and `DELETE` |

The check runs on the node, after the upload and before the manifest is written, on an ordinary read-only `Connection`. It thus covers the
admin API and the CLI alike, with the limits and the set of modules that queries have.

Refusing every compile error would reject valid files: SQLite lets a view, a trigger or a full-text index outlive its table, and such an
export must import again. Views and writes are therefore refused only for a missing function or collation.

A redefined built-in, such as ICU's `lower()` in an index, leaves no trace in the schema. Only a scan could find it.
