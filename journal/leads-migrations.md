# Leads about migrations, imports and the client library

| Lead | Result |
|---|---|
| TypeORM and Sequelize set `foreign_keys = ON`, which disables the `DROP TABLE` guard | [That setting no longer disables it](bugs/user-01-drop-guard-consent.md). The libraries themselves were not run. |
| A 429 or 503 stops a piped migration between `DROP TABLE` and `RENAME` | [A migration is one transaction](bugs/user-02-prisma-migration.md). |
| `importToken(undefined)` throws `TypeError` | Fixed: formatting the message called `slice()` on it. `retry.test.js` shows it. |
| A dump is cut between two statements outside a transaction | No fix is possible: those bytes are also a complete, valid script. |
| Knex's default migrations are refused when they rebuild a referenced table | The refusal is right: foreign keys cannot be turned off inside their transaction, so the drop would delete the child rows. `docs/orms.md` gives the setting. |
| Prisma reports P2039 instead of P2002 | No server can change it: `@libsql/client` sets `rawCode` only for local files. |
| `drizzle-kit push` with dialect `sqlite` is refused | Open. It sends each statement on its own stream, so its `foreign_keys = OFF` has no effect and its rebuild has no transaction. |
