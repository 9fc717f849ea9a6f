// Needs the binary of the previous release in PREVIOUS_WAKEDB. See docs/testing.md.

import assert from "node:assert/strict";
import { realpathSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  createDatabase,
  exportAndCheckDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  sendAdminRequest,
} from "./support/api.js";
import { startClusterWithBinary } from "./support/cluster.js";
import { waitUntil, WAKEDB_PATH } from "./support/processes.js";

// The index has enough interior pages for a tree pack.
const SCHEMA = `
  CREATE TABLE items(id INTEGER PRIMARY KEY, key UNIQUE DEFAULT (hex(randomblob(30))));
  WITH RECURSIVE ids(id) AS (SELECT -1 UNION ALL SELECT id - 1 FROM ids LIMIT 100000)
  INSERT INTO items(id) SELECT id FROM ids`;
const SELECT_IDS = "SELECT id FROM items WHERE id > 0 ORDER BY id";

/** Inserts rows through each client while `action` runs, and records them in `writes`. */
async function writeDuring(clients, writes, action) {
  let isRunning = true;
  const writers = clients.map(async (client) => {
    while (isRunning) {
      const id = ++writes.lastId;
      await client.execute(`INSERT INTO items(id) VALUES (${id})`).then(
        () => writes.acknowledgedIds.push(id),
        () => sleep(50),
      );
    }
  });
  await action().finally(() => (isRunning = false));
  await Promise.all(writers);
}

const skip = !process.env.PREVIOUS_WAKEDB && "PREVIOUS_WAKEDB is not set";

test("keeps every write through rolling upgrades and a downgrade", { skip }, async (context) => {
  const previousPath = resolve(process.env.PREVIOUS_WAKEDB);
  const flags = ["--regions=us,eu", "--nodes-per-region=2"];
  const cluster = await startClusterWithBinary(context, previousPath, ...flags);
  const [firstNode] = cluster.nodes;
  await createDatabase(firstNode, "shop");
  const clients = cluster.nodes.map((node) => openClient(context, node, "shop"));
  await clients[0].executeMultiple(SCHEMA);

  const writes = { lastId: 0, acknowledgedIds: [] };
  const restorePoints = [];
  for (const [binaryPath, signal] of [
    [WAKEDB_PATH, "SIGTERM"],
    [previousPath, "SIGKILL"],
    [WAKEDB_PATH, "SIGKILL"],
  ]) {
    const ids = await selectColumn(clients[0], SELECT_IDS);
    restorePoints.push({ ids, token: (await inspectDatabase(firstNode, "shop")).token });
    await sendAdminRequest(firstNode, "POST", "databases/shop/sleep", {});
    await writeDuring(clients, writes, async () => {
      for (const node of cluster.nodes) {
        await cluster.killAndWipeNode(node, signal);
        node.argv[0] = binaryPath;
        await cluster.restartNode(node);
        assert.equal(realpathSync(`/proc/${node.pid}/exe`), realpathSync(binaryPath));
        const expectedCount = writes.acknowledgedIds.length + 100;
        await waitUntil("writes resume", () => writes.acknowledgedIds.length >= expectedCount);
      }
    });
    for (const client of clients) {
      const storedIds = new Set(await selectColumn(client, SELECT_IDS));
      const lostIds = writes.acknowledgedIds.filter((id) => !storedIds.has(id));
      assert.deepEqual(lostIds, []);
    }
    await exportAndCheckDatabase(firstNode, "shop", join(cluster.directory, "shop.db"));
  }

  const report = await sendAdminRequest(firstNode, "POST", "databases/shop/verify", {});
  assert.deepEqual(report.damaged_wake_packs, []);
  for (const [index, { ids, token }] of restorePoints.entries()) {
    const name = `restored-${index}`;
    await createDatabase(firstNode, name, { fork_from: { database: "shop", token } });
    assert.deepEqual(await selectColumn(openClient(context, firstNode, name), SELECT_IDS), ids);
  }
  context.diagnostic(`${writes.acknowledgedIds.length} of ${writes.lastId} writes acknowledged`);
});
