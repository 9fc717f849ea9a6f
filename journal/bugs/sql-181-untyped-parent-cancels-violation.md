# An untyped parent matched the children of another row (sql-181)

- **Found by:** An independent check of the SQL fixes.
- **Symptom:** A new untyped parent key cancelled another violation, and committed an orphan. Its deletion cascaded to the children of another parent.
- **Cause:** The searches for children applied the child's affinity, so the parent `'2'` matched the `INT` child 2.
- **Fix:** That of [sql-180](sql-180-text-parent-misses-untyped-child.md).
- **Cost:** One more comparison per child.
- **Tests:** The cases of this id in `tests/regressions/sql/cases/foreign-keys.js`.
