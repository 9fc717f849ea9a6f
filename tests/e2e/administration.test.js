import assert from "node:assert/strict";
import { test } from "node:test";

import {
  createDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { CREATE_WRITES, SELECT_WRITE_IDS, WriteLoad } from "./support/write_load.js";

test("create, inspect, fork, sleep, delete and re-create", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  const [us, eu] = nodes;
  await assert.rejects(inspectDatabase(us, "app"), { status: 404 });
  assert.equal((await createDatabase(us, "app", { primary_region: "eu" })).state, "sleeping");
  await assert.rejects(createDatabase(us, "app"), { status: 409 });

  const clients = nodes.map((node) => openClient(context, node, "app"));
  await clients[0].execute("CREATE TABLE items AS SELECT 'shared'");
  const awake = await inspectDatabase(us, "app");
  assert.deepEqual([awake.state, awake.owner], ["awake", eu.id]);

  await createDatabase(us, "fork", { fork_from: { database: "app" } });
  const fork = openClient(context, us, "fork");
  await fork.execute("INSERT INTO items VALUES ('fork')");
  await clients[1].execute("INSERT INTO items VALUES ('parent')");

  for (const name of ["app", "fork"]) {
    await sendAdminRequest(us, "POST", `databases/${name}/sleep`, { drop_cache: true });
    const status = await inspectDatabase(eu, name);
    assert.deepEqual([status.state, status.owner, status.log_tail_bytes], ["sleeping", null, 0]);
  }
  for (const client of clients) {
    assert.deepEqual(await selectColumn(client, "SELECT * FROM items"), ["shared", "parent"]);
  }

  await sendAdminRequest(eu, "DELETE", "databases/app");
  for (const client of clients) {
    await assert.rejects(client.execute("SELECT * FROM items"), { code: "NOT_FOUND" });
  }
  assert.deepEqual(await selectColumn(fork, "SELECT * FROM items"), ["shared", "fork"]);

  await createDatabase(us, "app");
  for (const client of clients) {
    assert.deepEqual(await selectColumn(client, "SELECT name FROM sqlite_schema"), []);
  }
});

test("lists nodes, and databases in pages", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  const listing = await sendAdminRequest(nodes[0], "GET", "nodes");
  assert.deepEqual(listing.nodes.map(({ id }) => id).sort(), ["eu-1", "us-1"]);

  for (const [index, name] of [..."abcdefgh"].entries())
    await createDatabase(nodes[index % 2], name);
  await sendAdminRequest(nodes[0], "DELETE", "databases/d");
  const names = [];
  for (let cursor = ""; cursor !== null;) {
    const query = new URLSearchParams({ limit: 3, cursor });
    const page = await sendAdminRequest(nodes[1], "GET", `databases?${query}`);
    assert.ok(page.databases.length <= 3);
    names.push(...page.databases.map(({ name }) => name));
    cursor = page.next_cursor;
  }
  assert.deepEqual(names.sort(), [..."abcefgh"]);
});

test("moving the primary region under load loses nothing", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu,ap", "--region-rtt-ms=20");
  await createDatabase(nodes[0], "app");
  const clients = nodes.map((node) => openClient(context, node, "app"));
  await clients[0].execute(CREATE_WRITES);
  const load = new WriteLoad(context);
  load.startWriters([...clients, ...clients]);
  await load.waitForAcknowledgements(50);
  for (const region of ["eu", "ap", "us"]) {
    await sendAdminRequest(nodes[0], "PATCH", "databases/app", { primary_region: region });
    await load.waitForAcknowledgements(50);
    const status = await inspectDatabase(nodes[1], "app");
    assert.deepEqual([status.primary_region, status.owner], [region, `${region}-1`]);
  }
  await load.stopWriters();
  assert.deepEqual(load.unknownOutcomeIds, []);
  for (const client of clients) load.checkStoredIds(await selectColumn(client, SELECT_WRITE_IDS));
});
