# Data that corrected SQL faults have damaged stays damaged (R57, open)

- **Found by:** the review of the project's records, from sql-148, sql-183 and sql-200.
- **Symptom:** After an upgrade, FTS5 indexes with wrong matches, duplicate unique keys and orphan rows remain until the user repairs them. Only computed indexes are rebuilt automatically.

An automatic repair needs the right content to follow from the file.

| Damage | Result |
|---|---|
| An orphan row | No right repair exists. The same file results from valid use with `foreign_keys = OFF`, and the statement should have failed, so the lost value is the parent's old key. |
| A duplicate key | No right repair exists. Both rows are acknowledged, and deleting or changing either loses data. |
| A contentless FTS5 index | The text is not stored. SQLite refuses `rebuild`. |
| An FTS5 index with external content | Tried: with two rows of which the application had indexed one, `rebuild` made the other match. The file does not say which rows belong in the index. |
| An FTS5 index with its own content | `rebuild` is right. It took 1.4 s for 200,000 short rows (20 MB, native SQLite 3.40), under the write lock, and rewrites the whole index. |

The last was measured but not built. No byte of the file shows whether the faulty release wrote the index, so the first write or search of every database with `secure-delete` would wait for a rebuild, and one above `write_statement_timeout` would never finish.
A migrate job with `INSERT INTO t(t) VALUES ('rebuild')` repairs a fleet at a time that the operator chooses. The changelog has the check for each kind.

`open/R57` shows that case. The automatic rebuild is the only repair left to build.
