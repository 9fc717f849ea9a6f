import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient } from "@wakedb/client";

import {
  createDatabase,
  getDatabaseUrl,
  selectValue,
  sendAdminRequest,
} from "../../../tests/e2e/support/api.js";
import { startCluster } from "../../../tests/e2e/support/cluster.js";
import { waitUntil } from "../../../tests/e2e/support/processes.js";

const SELECT_COUNT = "SELECT count(*) FROM items";
const INSERT = "INSERT INTO items DEFAULT VALUES";

async function startRegions(context) {
  const { nodes } = await startCluster(context, "--regions=us,eu,ap", "--region-rtt-ms=60");
  await createDatabase(nodes[0], "app");
  const connect = (nodeIndex, config) =>
    createClient({ url: getDatabaseUrl(nodes[nodeIndex], "app"), ...config });
  await connect(0).execute("CREATE TABLE items (id INTEGER PRIMARY KEY)");
  return { nodes, connect };
}

test("a distant replica honours session tokens and per-query freshness", async (context) => {
  const { connect } = await startRegions(context);
  let servedBy;
  const writer = connect(0);
  const reader = connect(1, {
    freshness: { maxStalenessMs: 60_000 },
    fetch: async (request) => {
      const response = await fetch(request);
      servedBy = response.headers.get("Wakedb-Served-By");
      return response;
    },
  });
  await waitUntil("the eu replica serves a read", async () => {
    await reader.execute(SELECT_COUNT);
    return servedBy.endsWith("region=eu; role=replica");
  });

  // A write takes 30 ms to reach the replica, so each read arrives before the write that it needs.
  const readStrategies = [
    () => reader.withFreshness("linearizable"),
    () => connect(1, { freshness: "session", sessionToken: writer.session.exportToken() }),
    () => {
      reader.session.importToken(writer.session.exportToken());
      return reader;
    },
  ];
  for (let rowCount = 1; rowCount <= 15; rowCount++) {
    await writer.execute(INSERT);
    assert.equal(await selectValue(readStrategies[rowCount % 3](), SELECT_COUNT), rowCount);
  }
});

test("every kind of write from a distant region advances the session", async (context) => {
  const { connect } = await startRegions(context);
  const client = connect(2, { freshness: "session" });
  const writes = [
    () => client.execute("INSERT INTO items VALUES (?)", [1]),
    () => client.batch([["INSERT INTO items VALUES (:id)", { id: 2 }]], "write"),
    () => client.migrate([{ sql: "INSERT INTO items VALUES (?)", args: [3] }]),
    () => client.executeMultiple(`${SELECT_COUNT}; ${INSERT}`),
    async () => {
      const transaction = await client.transaction("deferred");
      await transaction.execute(SELECT_COUNT);
      await transaction.execute(INSERT);
      await transaction.commit();
    },
  ];
  for (const [index, executeWrite] of writes.entries()) {
    const previousToken = client.session.exportToken() ?? "";
    await executeWrite();
    assert.ok(client.session.exportToken() > previousToken);
    assert.equal(await selectValue(client, SELECT_COUNT), index + 1);
  }
});

test("a token of a deleted database is an error until it is cleared", async (context) => {
  const { nodes, connect } = await startRegions(context);
  const client = connect(0);
  await client.execute(INSERT);
  await sendAdminRequest(nodes[0], "DELETE", "databases/app");
  await createDatabase(nodes[0], "app");
  await assert.rejects(client.execute("SELECT 1"), { code: "INVALID_ARGUMENT" });
  client.session.clearToken();
  assert.equal(await selectValue(client, "SELECT count(*) FROM sqlite_schema"), 0);
});

test("a transaction keeps its snapshot while its session commits elsewhere", async (context) => {
  const client = (await startRegions(context)).connect(1);
  const transaction = await client.transaction("read");
  assert.equal(await selectValue(transaction, SELECT_COUNT), 0);
  await client.execute(INSERT);
  assert.equal(await selectValue(transaction, SELECT_COUNT), 0);
  await transaction.commit();
  assert.equal(await selectValue(client, SELECT_COUNT), 1);
});

test("runTransaction repeats a conflict, and nothing else", async (context) => {
  const { nodes, connect } = await startRegions(context);
  await sendAdminRequest(nodes[0], "PATCH", "databases/app", { transaction_mode: "concurrent" });
  let attemptCount = 0;
  const insertAfterCount = async (transaction) => {
    const count = await selectValue(transaction, SELECT_COUNT);
    if (++attemptCount % 2 === 1) await connect(0).execute(INSERT);
    await transaction.execute(INSERT);
    return count;
  };
  assert.equal(await connect(1).runTransaction(insertAfterCount), 1);
  assert.equal(attemptCount, 2);
  await assert.rejects(connect(0, { retryTimeoutMs: 0 }).runTransaction(insertAfterCount), {
    code: "SQLITE_BUSY_SNAPSHOT",
  });
  const insertTwice = (transaction) => transaction.batch([INSERT, "INSERT INTO items VALUES (1)"]);
  await assert.rejects(connect(0).runTransaction(insertTwice), { code: "SQLITE_CONSTRAINT" });
  assert.equal(await selectValue(connect(0), SELECT_COUNT), 3);
});
