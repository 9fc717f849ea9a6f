import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase, openClient, selectColumn, selectValue } from "./support/api.js";
import { startCluster } from "./support/cluster.js";

const SELECT_IDS = "SELECT id FROM items ORDER BY id";
const formatInsert = (id) => `INSERT INTO items (id) VALUES (${id})`;

// Each scenario starts with an empty table and must leave the ids 1 and 2 in it.
const SCENARIOS = {
  async "execute binds and returns every type"(client) {
    const result = await client.execute("INSERT INTO items (id) VALUES (:a), ($b)", { a: 1, b: 2 });
    assert.deepEqual([result.rowsAffected, result.lastInsertRowid], [2, 2n]);
    const blob = Uint8Array.from({ length: 100_000 }, (_, index) => index).buffer;
    for (const value of [null, -1.5, "", "'\"\\\n é 🌍", blob]) {
      await client.execute("UPDATE items SET value = ?", [value]);
      assert.deepEqual(await selectValue(client, "SELECT value FROM items"), value);
    }
    const cast = { sql: "SELECT CAST(? AS TEXT)", args: [2n ** 63n - 1n] };
    assert.equal(await selectValue(client, cast), "9223372036854775807");
    await assert.rejects(client.execute("SELECT * FROM absent"), /no such table: absent/);
  },

  async "batch is atomic"(client) {
    const results = await client.batch([...[1, 2].map(formatInsert), SELECT_IDS], "write");
    assert.equal(results[2].rows.length, 2);
    await assert.rejects(client.batch([3, 1].map(formatInsert)), {
      code: /^SQLITE_CONSTRAINT/,
      statementIndex: 1,
    });
    await assert.rejects(client.batch([formatInsert(4)], "read"), { code: "SQLITE_READONLY" });
  },

  async "interactive transactions are isolated"(client, observer) {
    const committed = await client.transaction("deferred");
    assert.deepEqual(await selectColumn(committed, SELECT_IDS), []);
    await committed.execute(formatInsert(1));
    assert.deepEqual(await selectColumn(observer, SELECT_IDS), []);
    await committed.commit();

    const snapshot = await client.transaction("read");
    assert.deepEqual(await selectColumn(snapshot, SELECT_IDS), [1]);
    await observer.execute(formatInsert(2));
    assert.deepEqual(await selectColumn(snapshot, SELECT_IDS), [1]);
    await snapshot.commit();

    const rolledBack = await client.transaction("write");
    await rolledBack.execute(formatInsert(3));
    await rolledBack.rollback();
  },

  async "executeMultiple stops at the first error"(client) {
    const script = [1, 2, 2, 3].map(formatInsert).join(";");
    await assert.rejects(client.executeMultiple(script), { code: /^SQLITE_CONSTRAINT/ });
  },

  async "migrate rebuilds a table without cascading deletes"(client) {
    await client.executeMultiple(`${formatInsert(1)}; ${formatInsert(2)};
      CREATE TABLE children (item_id REFERENCES items ON DELETE CASCADE);
      INSERT INTO children VALUES (1)`);
    await client.migrate([
      "CREATE TABLE new_items (id INTEGER PRIMARY KEY)",
      "INSERT INTO new_items SELECT id FROM items",
      "DROP TABLE items",
      "ALTER TABLE new_items RENAME TO items",
    ]);
    assert.deepEqual(await selectColumn(client, "SELECT * FROM children"), [1]);
    await assert.rejects(client.execute("INSERT INTO children VALUES (9)"), /FOREIGN KEY/);
  },
};

test("@libsql/client through every node", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu", "--nodes-per-region=2");
  let databaseCount = 0;
  for (const scheme of ["http", "ws"]) {
    for (const [description, runScenario] of Object.entries(SCENARIOS)) {
      await context.test(`${scheme}: ${description}`, async (context) => {
        for (const [index, node] of nodes.entries()) {
          const name = `database-${databaseCount++}`;
          await createDatabase(nodes[0], name);
          const observer = openClient(context, nodes.at(index - 1), name);
          await observer.execute("CREATE TABLE items (id INTEGER PRIMARY KEY, value)");
          await runScenario(openClient(context, node, name, scheme), observer);
          assert.deepEqual(await selectColumn(observer, SELECT_IDS), [1, 2]);
        }
      });
    }
  }
});
