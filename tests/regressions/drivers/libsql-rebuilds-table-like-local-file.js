// `libsql` closes its stream after each write. Table rebuilds, which turn foreign keys off in an
// earlier request, and last_insert_rowid() must still give the results of a local file.
import path from "node:path";
import { isDeepStrictEqual } from "node:util";

import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const Database = requirePackage("libsql");
const SCHEMA = `CREATE TABLE shelf (id INTEGER PRIMARY KEY, label TEXT);
  CREATE TABLE book (shelf_id REFERENCES shelf ON DELETE CASCADE);
  INSERT INTO shelf VALUES (1, 'old'); INSERT INTO book VALUES (1), (1)`;
const REBUILD = [
  "CREATE TABLE new_shelf (id INTEGER PRIMARY KEY, label TEXT NOT NULL)",
  "INSERT INTO new_shelf SELECT * FROM shelf",
  "DROP TABLE shelf",
  "ALTER TABLE new_shelf RENAME TO shelf",
];
const addPragmas = (statements) => [
  "PRAGMA foreign_keys = OFF",
  ...statements,
  "PRAGMA foreign_keys = ON",
];

const migrations = {
  "exec() without a transaction"(connection) {
    for (const sql of addPragmas(REBUILD)) connection.exec(sql);
  },
  "run() in a transaction"(connection) {
    for (const sql of addPragmas(["BEGIN", ...REBUILD, "COMMIT"])) connection.prepare(sql).run();
  },
  "pragma() and transaction()"(connection) {
    connection.pragma("foreign_keys = OFF");
    connection.exec("CREATE TABLE migrations (name)");
    connection.transaction(() => REBUILD.forEach((sql) => connection.exec(sql)))();
    connection.pragma("foreign_keys = ON");
  },
  async Kysely(connection) {
    const { Kysely, SqliteDialect, sql } = requirePackage("kysely");
    // Without `reader`, Kysely calls run() for each statement.
    const database = new Kysely({ dialect: new SqliteDialect({ database: connection }) });
    await sql`PRAGMA foreign_keys = OFF`.execute(database);
    await database.transaction().execute(async (transaction) => {
      for (const text of REBUILD) await sql.raw(text).execute(transaction);
    });
    await sql`PRAGMA foreign_keys = ON`.execute(database);
  },
  async Knex(connection) {
    class Client extends requirePackage("knex/lib/dialects/better-sqlite3") {
      initializeDriver() {}
      acquireRawConnection = async () => connection;
      // libsql has no `reader`.
      async _query(_, query) {
        const statement = connection.prepare(query.sql);
        if (/^(select|pragma [^=]*$)/i.test(query.sql))
          query.response = statement.all(query.bindings ?? []);
        else query.response = statement.run(query.bindings ?? []);
        return query;
      }
    }
    const knex = requirePackage("knex")({
      client: Client,
      connection: { filename: "unused" },
      useNullAsDefault: true,
    });
    await knex.schema.alterTable("shelf", (table) => table.text("label").notNullable().alter());
  },
};

async function runMigration(location, migrate) {
  const connection = new Database(location);
  const select = (sql) => connection.prepare(sql).raw().all();
  connection.exec(SCHEMA);
  await migrate(connection);
  const books = select("SELECT count(*) FROM book");
  connection.prepare("INSERT INTO shelf VALUES (7, 'new')").run();
  const counters = select("SELECT last_insert_rowid(), changes()");
  const notNull = select(`SELECT "notnull" FROM pragma_table_info('shelf') WHERE name = 'label'`);
  connection.exec("DELETE FROM shelf");
  return [books, counters, notNull, select("SELECT count(*) FROM book")].flat(2);
}

const cluster = await startCluster();
const failures = [];
for (const [index, [description, migrate]] of Object.entries(migrations).entries()) {
  const { owner } = await createDatabase(cluster, `app${index}`, "SELECT 1");
  const expected = await runMigration(path.join(cluster.directory, `app${index}.db`), migrate);
  if (!isDeepStrictEqual(expected, [2, 7, 1, 1, 0]))
    throw new Error(`${description} gives ${expected} on a local file`);
  const actual = await runMigration(`${owner.url}/db/app${index}/`, migrate).catch(String);
  if (!isDeepStrictEqual(actual, expected)) failures.push(`${description}: ${actual}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each rebuild matches a local file");
