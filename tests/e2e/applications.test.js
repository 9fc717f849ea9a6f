import assert from "node:assert/strict";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { LibsqlDialect } from "@libsql/kysely-libsql";
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@wakedb/client";
import { eq, TransactionRollbackError } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Kysely, Migrator } from "kysely";

import { createDatabase, getDatabaseUrl, openClient } from "./support/api.js";
import { startCluster } from "./support/cluster.js";

async function runDrizzleApplication(client) {
  const users = sqliteTable("users", { id: integer().primaryKey(), name: text() });
  const posts = sqliteTable("posts", {
    id: integer().primaryKey(),
    userId: integer("user_id"),
    tags: text({ mode: "json" }),
  });
  const database = drizzle(client);
  const migrationsFolder = fileURLToPath(new URL("drizzle_migrations", import.meta.url));
  await migrate(database, { migrationsFolder });
  await migrate(database, { migrationsFolder }); // Must find that both are applied.

  await database.transaction(async (transaction) => {
    const [user] = await transaction.insert(users).values({ name: "Ada" }).returning();
    await transaction.insert(posts).values({ userId: user.id, tags: ["sql"] });
    const savepoint = transaction.transaction(async (nested) => {
      await nested.delete(posts);
      nested.rollback();
    });
    await assert.rejects(savepoint, TransactionRollbackError);
  });
  const [joinedRows, , remainingPosts] = await database.batch([
    database
      .select({ name: users.name, tags: posts.tags })
      .from(users)
      .innerJoin(posts, eq(posts.userId, users.id)),
    database.delete(users),
    database.select().from(posts),
  ]);
  assert.deepEqual(joinedRows, [{ name: "Ada", tags: ["sql"] }]);
  assert.deepEqual(remainingPosts, []);
}

async function runKyselyApplication(client) {
  const database = new Kysely({ dialect: new LibsqlDialect({ client }) });
  const createAccounts = ({ schema }) =>
    schema
      .createTable("accounts")
      .addColumn("id", "integer", (column) => column.primaryKey())
      .addColumn("balance", "integer")
      .execute();
  const provider = { getMigrations: async () => ({ accounts: { up: createAccounts } }) };
  assert.ifError((await new Migrator({ db: database, provider }).migrateToLatest()).error);
  const [table] = await database.introspection.getTables();
  assert.deepEqual(
    table.columns.map(({ name }) => name),
    ["id", "balance"],
  );

  await database.insertInto("accounts").values({ id: 1, balance: 100 }).execute();
  const fundNewAccount = async (transaction) => {
    await transaction
      .updateTable("accounts")
      .set((expression) => ({ balance: expression("balance", "-", 30) }))
      .where("id", "=", 1)
      .execute();
    await transaction.insertInto("accounts").values({ id: 2, balance: 30 }).execute();
  };
  await database.transaction().execute(fundNewAccount);
  await assert.rejects(database.transaction().execute(fundNewAccount), /UNIQUE constraint/);
  const rows = await database.selectFrom("accounts").select("balance").orderBy("id").execute();
  assert.deepEqual(
    rows.map(({ balance }) => balance),
    [70, 30],
  );
}

async function runServerlessApplication(url) {
  const connection = connect({ url });
  await connection.exec(`CREATE TABLE events (id INTEGER PRIMARY KEY, body TEXT);
    WITH RECURSIVE ids (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < 5000)
    INSERT INTO events SELECT id, hex(zeroblob(100)) FROM ids`);
  const select = await connection.prepare("SELECT * FROM events WHERE id > ? ORDER BY id");
  let rowCount = 0;
  for await (const row of select.iterate([0])) assert.equal(row.id, ++rowCount);
  assert.equal(rowCount, 5000);

  const insert = await connection.prepare("INSERT INTO events (id) VALUES (?)");
  const insertEvents = connection.transaction(async (ids) => {
    for (const id of ids) assert.equal((await insert.run([id])).lastInsertRowid, id);
  });
  await insertEvents([5001, 5002]);
  await assert.rejects(insertEvents([5003, 1]), /UNIQUE constraint/);
  await connection.batch([{ sql: "DELETE FROM events WHERE id = ?", args: [5001] }]);
  assert.deepEqual(
    (await select.all([5000])).map(({ id }) => id),
    [5002],
  );
  await connection.close();
}

test("applications outside the primary region", async (context) => {
  const [primaryNode, node] = (await startCluster(context, "--regions=us,eu")).nodes;
  const applications = { Drizzle: runDrizzleApplication, Kysely: runKyselyApplication };
  for (const [library, runApplication] of Object.entries(applications)) {
    for (const driver of ["http", "ws", "wakedb-client"]) {
      await context.test(`${library} over ${driver}`, async (context) => {
        const name = `${library}-${driver}`;
        await createDatabase(primaryNode, name);
        await runApplication(
          driver === "wakedb-client"
            ? createClient({ url: getDatabaseUrl(node, name), freshness: "session" })
            : openClient(context, node, name, driver),
        );
      });
    }
  }
  await context.test("@tursodatabase/serverless", async () => {
    await createDatabase(primaryNode, "serverless");
    await runServerlessApplication(getDatabaseUrl(node, "serverless"));
  });
});
