# A `RIGHT JOIN` to `vector_top_k` omitted a row (client-607)

- **Found by:** an independent check (a model).
- **Symptom:** With the keys `1` and `'b'` in a `WITHOUT ROWID` table, a `RIGHT` or `FULL JOIN` that matched only `'b'` returned one of two rows. Release 0.4.0 does the same.
- **Cause:** An integer key was its own rowid, and any other key had its rank. So two rows could share a rowid, by which SQLite records the matched ones.
- **Fix:** If any key of a result is no integer, every row has its rank.
- **Cost:** In such a result, `rowid` no longer equals an integer `id`.
- **Test:** `ARightJoinReturnsEveryMatchIfKeysHaveMixedTypes` in `tests/sql/vector_index_test.cc`.
