# After a bucket's replacement, rows stay in the intact bucket (ops-82, open)

- **Found by:** the independent check of the fixes of ops-52 to ops-55.
- **Symptom:** A crashed node's stream is never trimmed if it has a record of a database that was relocated to the destroyed bucket. A database whose log was there cannot be purged.
- **Cause:** The trim needs that database's manifest, and the purge needs its owner's trim mark.
- **Why it is open:** A node cannot tell a destroyed bucket from one missing object. Trimming after a missing object lost writes (ops-54), and so did a purge that skipped a missing mark (ops-70).
  A fix needs a stored record of the replacement, or must take the epoch's end from the former bucket's tombstone. Both add a way to delete data, for a bug that loses none.
- **Test:** `open/ops-82`, which is expected to fail.
