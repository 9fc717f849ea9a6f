# `vector_top_k` found the rows of its own `INSERT` (txn-512)

- **Found by:** an independent check (a model).
- **Symptom:** The second search of an `INSERT ... SELECT` returned the statement's first new row.
- **Cause:** SQLite buffers the `SELECT` if its program opens the target. The search reads the table in a nested statement.
- **Fix:** `vectors/search-reads-table.patch`: opening `vector_top_k` counts as a read of every table with a vector index. The name of the index is a run-time argument, so the check cannot be narrower.
- **Cost:** Such an `INSERT` buffers its rows, also if it searches another table.
- **Siblings:** From reading: a subquery in the `WHERE` of an `UPDATE` or `DELETE`, and `UPDATE ... FROM`, finish before the first change. A correlated subquery in `SET` can see earlier changes or not, as any subquery of SQLite does, depending on its plan.
- **Tests:** `VectorIndexTest.AnInsertionSearchesTheEarlierState`.
