# A reset of all tables left an invalid view (migration-601)

- **Found by:** an independent check (a model).
- **Symptom:** After a migrate job, a tool that drops every table, such as Payload's `migrate:fresh`, made each later `ALTER TABLE ... RENAME` and `DROP COLUMN` fail with "error in view wakedb_migrations", also in jobs. Release 0.4.0 does not have this bug.
- **Cause:** The fix of user-502 made `wakedb_migrations` a view. SQLite resolves every view at such a statement, and the view's table was gone.
- **Fix:** `DROP TABLE libsql_wakedb_migrations` also drops the view, in one savepoint. Refusing that drop would have failed the reset, and a table in place of the view brings back `drizzle-kit`'s warning of data loss.
- **Cost:** A tool that then drops the view without `IF EXISTS` gets an error.
- **Tests:** `tests/regressions/drivers/table-reset-drops-migration-view.js`.
