// @wakedb/knex has its own connection class. Knex's values, counts, schema changes, nested transactions and
// `pool.afterCreate` must work on it as on sqlite3. With STOCK_KNEX=1, @libsql/sqlite3 gives the same results.
// Bug id: client-300.
import assert from "node:assert/strict";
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
    Uint8Array.of(1).buffer,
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
  await knex.destroy();
}
reportVerdict(false, "every result is as expected");
