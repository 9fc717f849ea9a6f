# A parent missed its children of another affinity (sql-180)

- **Found by:** An independent check of the SQL fixes. Random writes against a model found the case of a numeric parent.
- **Symptom:** A `DELETE` of a `TEXT` parent key missed an integer in an untyped child column, and committed an orphan. The action of a numeric parent key 5, other than a rowid, skipped the child `'5.0'`.
- **Cause:** SQLite applies the parent's affinity when it searches for a parent. `fkScanChildren` compared as for two columns, and `fkActionTrigger` applied the child's affinity.
- **Fix:** If the affinities differ and are not both numeric, both compare after the parent's affinity (`foreign_keys.c`). A second condition keeps the index of the child key. Before, 1,924 of 4,000 random scripts disagreed with the model, and afterwards none. For rowid parents and equal affinities, `EXPLAIN` of 1,664 statements is unchanged.
- **Cost:** A `TEXT` parent searches the child's index twice, which adds about 5 µs per deleted row. For a numeric parent, the count of the children could never search a `TEXT` or untyped column. Without statistics, the action of such a composite key now also searches only the columns before it, which doubles the rows read. `PRAGMA foreign_key_check` finds orphans that are already stored.
- **Failed attempt:** A `COLLATE` in the action's `OR` made it scan the child table.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
