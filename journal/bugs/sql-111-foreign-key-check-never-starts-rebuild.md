# `foreign_key_check` never started the rebuild (sql-111)

- **Found by:** The independent check of the transaction fixes.
- **Symptom:** With a stale key of 1,000,000 parents and 30 child tables, every check timed out.
- **Cause:** The change behind [sql-110](sql-110-foreign-key-check-overwrites-cursor.md) indexed the parent once for each foreign key, and requested no rebuild.
- **Fix:** That change was undone.
- **Cost:** That of sql-110.
- **Tests:** The script of this id.
