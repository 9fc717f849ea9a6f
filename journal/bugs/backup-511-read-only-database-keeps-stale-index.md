# A `read_only` database never got its stale indexes back (backup-511, sql-605)

- **Found by:** two independent checks (models), after an import and after the upgrade.
- **Symptom:** Every lookup through a stale index scanned its table, and `foreign_key_check` failed. [Format level 5](../extension-revision.md) made that so for each
  `read_only` database whose index on a math, `REGEXP` or vector function had worked in 0.4.0.
- **Cause:** The rebuild is an ordinary request of the primary, so the setting refused it.
- **Fix:** `read_only` does not apply to that request.
- **Cost:** Such a database gets one commit, so its token advances. No row changes, but the commit drops libSQL's vector graphs, as any first write does.
- **Test:** `import/read-only-database-rebuilds-stale-index.js`.
