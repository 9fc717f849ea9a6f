# Two FTS5 options gave wrong matches (sql-148)

- **Found by:** The independent check of SQL, by comparison with a later SQLite.
- **Symptom:** With `secure-delete`, a row still matched a word that an `UPDATE` had removed. With `detail=none` too, rows did not match a word that it had added.
  `LIKE` found nothing in an `UNINDEXED` column of a trigram table.
- **Cause:** The flush read the deletion flag from the first byte of a varint instead of the last. With `detail=none`, it ended a term's rows at the first replaced one.
  `LIKE` searched the index, which lacks that column.
- **Fix:** The flush decodes the varint and writes every row, and such a `LIKE` scans. An index that is already damaged needs FTS5's `rebuild`.
- **Cost:** That scan.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/virtual-tables.js`.
