import assert from "node:assert/strict";
import { test } from "node:test";

import { LibsqlDialect } from "@libsql/kysely-libsql";
import { sql as drizzleSql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { Kysely, sql as kyselySql } from "kysely";

import { createDatabase, openClient, selectColumn } from "./support/api.js";
import { startCluster } from "./support/cluster.js";

const SCHEMA = `
  CREATE TABLE items (id INTEGER PRIMARY KEY);
  CREATE TABLE blobs (value);
  CREATE TRIGGER reject BEFORE INSERT ON items WHEN new.id = 99
    BEGIN SELECT RAISE(ROLLBACK, 'rejected'); END`;

const FAILURES = [
  ["INSERT OR ROLLBACK INTO items VALUES (1)", "SQLITE_CONSTRAINT"],
  ["INSERT INTO items VALUES (99)", "SQLITE_CONSTRAINT"],
  ["INSERT INTO blobs VALUES (zeroblob(4000000))", "SQLITE_FULL"],
  ["INSERT INTO items VALUES (3) RETURNING zeroblob(40000000)", "RESPONSE_TOO_LARGE"],
];

// Each passes an `execute` function to `runBody` inside a transaction, and then commits.
const DRIVERS = {
  async "@libsql/client"(client, runBody) {
    const transaction = await client.transaction("write");
    await runBody((sql) => transaction.execute(sql));
    await transaction.commit();
  },
  Drizzle: (client, runBody) =>
    drizzle(client).transaction((transaction) =>
      runBody((sql) => transaction.run(drizzleSql.raw(sql))),
    ),
  Kysely: (client, runBody) =>
    new Kysely({ dialect: new LibsqlDialect({ client }) })
      .transaction()
      .execute((transaction) => runBody((sql) => kyselySql.raw(sql).execute(transaction))),
};

test("a transaction that SQLite rolls back commits nothing", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  await createDatabase(nodes[0], "app", { primary_region: "us", max_size_bytes: 2 ** 20 });
  await openClient(context, nodes[0], "app").executeMultiple(SCHEMA);
  for (const [scheme, node] of [
    ["http", nodes.at(-1)],
    ["ws", nodes[0]],
  ]) {
    const client = openClient(context, node, "app", scheme);
    for (const [failingSql, code] of FAILURES) {
      const statements = [
        "INSERT INTO items VALUES (1)",
        failingSql,
        "INSERT INTO items VALUES (2)",
      ];
      for (const [driver, runTransaction] of Object.entries(DRIVERS)) {
        await context.test(`${scheme}, ${driver}: ${failingSql}`, async () => {
          let outcomes;
          const runBody = async (execute) => {
            outcomes = await Promise.allSettled(statements.map(execute));
          };
          await assert.rejects(runTransaction(client, runBody), /cannot commit/);
          assert.deepEqual(await selectColumn(client, "DELETE FROM items RETURNING id"), []);
          assert.deepEqual(
            outcomes.map(({ reason }) => reason?.code ?? reason?.cause.code),
            [undefined, code, "SQLITE_ABORT"],
          );
        });
      }
      await context.test(`${scheme}, rollback and batch: ${failingSql}`, async () => {
        const transaction = await client.transaction("write");
        await Promise.allSettled(statements.map((sql) => transaction.execute(sql)));
        await transaction.rollback();
        await assert.rejects(client.batch(statements, "write"), { code, statementIndex: 1 });
        assert.deepEqual(await selectColumn(client, "DELETE FROM items RETURNING id"), []);
      });
    }
  }
});
