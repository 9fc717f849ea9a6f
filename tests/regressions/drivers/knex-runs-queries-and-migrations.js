// @wakedb/knex has its own connection class. Knex's values, counts, schema changes, nested transactions and
// `pool.afterCreate` must work on it as on sqlite3.
// Bug id: client-300, client-503, client-603.
import assert from "node:assert/strict";
import { promisify } from "node:util";
import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, startCluster } from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const cluster = await startCluster({ profile: "express" });
for (const scheme of ["http", "ws"]) {
  const { owner } = await createDatabase(cluster, scheme, "SELECT 1");
  const afterCreate = (connection, finish) =>
    connection.run("PRAGMA foreign_keys = OFF", () =>
      connection.exec("PRAGMA recursive_triggers = ON; SELECT 1", finish),
    );
  const knex = createKnex(`${owner.url.replace("http", scheme)}/db/${scheme}/`, {
    pool: { afterCreate },
  });
  assert.equal((await knex.raw("PRAGMA foreign_keys"))[0].foreign_keys, 0);
  assert.equal((await knex.raw("PRAGMA recursive_triggers"))[0].recursive_triggers, 1);
  await knex.schema.createTable("items", (table) => {
    table.increments();
    for (const name of ["value", "unused"]) table.specificType(name, "blob");
  });
  const values = ["text", 1.5, 7n, true, new Date(5), Buffer.from([1]), null];
  for (const [index, value] of values.entries())
    assert.deepEqual(await knex("items").insert({ value }), [index + 1]);
  await knex.schema.alterTable("items", (table) => table.dropColumn("unused"));
  assert.deepEqual(await knex("items").pluck("value"), [
    ...["text", 1.5, 7, 1, 5],
    Buffer.from([1]),
    null,
  ]);
  assert.equal(await knex("items").where("id", ">", 2).update({ value: 0 }), 5);
  await knex.transaction(async (outer) => {
    assert.equal(await outer("items").where("id", ">", 1).delete(), 6);
    await assert.rejects(
      outer.transaction(async (inner) => {
        await inner("items").delete();
        await inner.raw("SELECT missing_column");
      }),
    );
    const [row] = await outer("items").insert({ value: "new" }).returning("value");
    assert.deepEqual({ ...row }, { value: "new" });
  });
  assert.deepEqual(await knex("items").pluck("value"), ["text", "new"]);
  assert.deepEqual(
    await knex.raw("SELECT 'x', 0, typeof(?) AS type, 9007199254740993 AS __proto__", [5]),
    [
      Object.fromEntries([
        ["'x'", "x"],
        ["0", 0],
        ["type", "integer"],
        ["__proto__", 9007199254740993n],
      ]),
    ],
  );
  await knex.transaction(async (transaction) => {
    await assert.rejects(transaction("items").insert({ value: Infinity }), /cannot bind/);
    await transaction("items").insert({ value: "last" });
  });
  const connection = await knex.client.acquireConnection();
  for (const args of [[1, 2], [[1, 2]], [{ ":a": 1, ":b": 2 }]]) {
    const selectRows = promisify(connection.all).bind(connection);
    assert.deepEqual(await selectRows("SELECT :a - :b AS value", ...args), [{ value: -1 }]);
  }
  await knex.client.releaseConnection(connection);
  await knex.destroy();
}
reportVerdict(false, "every result is as expected");
