import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  createDatabase,
  exportAndCheckDatabase,
  importDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  selectColumnFromFile,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { waitUntil } from "./support/processes.js";
import { CREATE_WRITES, REFUSAL_CODES, SELECT_WRITE_IDS, WriteLoad } from "./support/write_load.js";

const PAUSE_MS = 30_000;

/** Starts three nodes and writes through each of them over HTTP and WebSocket. */
async function startLoadedCluster(context, databasePath) {
  const cluster = await startCluster(
    context,
    "--regions=us",
    "--nodes-per-region=3",
    "--store-profile=standard",
  );
  const { nodes } = cluster;
  await (databasePath
    ? importDatabase(nodes[0], "app", databasePath)
    : createDatabase(nodes[0], "app"));
  await openClient(context, nodes[0], "app").execute(CREATE_WRITES);
  const load = new WriteLoad(context);
  for (const scheme of ["http", "ws"]) {
    load.startWriters(nodes.map((node) => openClient(context, node, "app", scheme)));
  }
  await load.waitForAcknowledgements(200);
  const ownerId = (await inspectDatabase(nodes[0], "app")).owner;
  const owner = nodes.find(({ id }) => id === ownerId);
  return { cluster, load, owner, otherNode: nodes.find((node) => node !== owner) };
}

// E2E_DATABASE_FILE names a SQLite file to start from instead of an empty database.
test("acknowledged writes survive SIGKILL and disk loss on every node", async (context) => {
  const { cluster, load, otherNode } = await startLoadedCluster(
    context,
    process.env.E2E_DATABASE_FILE,
  );
  await Promise.all(cluster.nodes.map((node) => cluster.killAndWipeNode(node)));
  await load.stopWriters();

  await cluster.restartNode(otherNode);
  load.checkStoredIds(await selectColumn(openClient(context, otherNode, "app"), SELECT_WRITE_IDS));
  const exportPath = join(cluster.directory, "export.db");
  await exportAndCheckDatabase(otherNode, "app", exportPath);
  load.checkStoredIds(await selectColumnFromFile(exportPath, SELECT_WRITE_IDS));
});

test("a primary paused for 30 s loses no write and serves no stale read", async (context) => {
  const { load, owner, otherNode } = await startLoadedCluster(context);
  const clients = ["http", "ws"].map((scheme) => openClient(context, owner, "app", scheme));
  for (const client of clients) await client.execute(SELECT_WRITE_IDS);

  process.kill(owner.pid, "SIGSTOP");
  await Promise.all([sleep(PAUSE_MS), load.waitForAcknowledgements(100)]);
  assert.notEqual((await inspectDatabase(otherNode, "app")).owner, owner.id);

  // These requests wait in the socket buffers, so the node gets them before it detects the takeover.
  const expectedIds = [...load.acknowledgedIds];
  const queuedClients = Array(4).fill(clients).flat();
  const reads = Promise.allSettled(
    queuedClients.map((client) => selectColumn(client, SELECT_WRITE_IDS)),
  );
  const writes = queuedClients.map((client) => load.insertRow(client));
  await sleep(200);
  process.kill(owner.pid, "SIGCONT");

  for (const { value, reason } of await reads) {
    if (reason) {
      assert.ok(REFUSAL_CODES.includes(reason.code), reason);
    } else {
      const ids = new Set(value);
      assert.deepEqual(
        expectedIds.filter((id) => !ids.has(id)),
        [],
      );
    }
  }
  await Promise.all([...writes, load.waitForAcknowledgements(100)]);
  await load.stopWriters();
  for (const client of [...clients, openClient(context, otherNode, "app")]) {
    load.checkStoredIds(await selectColumn(client, SELECT_WRITE_IDS));
  }
});

test("statements pipelined in a transaction whose primary died do not autocommit", async (context) => {
  const { cluster, load, owner, otherNode } = await startLoadedCluster(context);
  await load.stopWriters();
  const client = openClient(context, otherNode, "app", "ws");
  const transaction = await client.transaction("write");
  await transaction.execute("DELETE FROM writes WHERE id = 1");
  await cluster.killAndWipeNode(owner);

  const deleteRows = () => assert.rejects(transaction.execute("DELETE FROM writes"));
  await Promise.all([deleteRows(), deleteRows()]);
  await waitUntil("another node takes over", () => client.execute(SELECT_WRITE_IDS));
  await deleteRows();
  await assert.rejects(transaction.commit());
  load.checkStoredIds(await selectColumn(client, SELECT_WRITE_IDS));
});

test("the checker detects lost, refused and duplicate writes", (context) => {
  const load = Object.assign(new WriteLoad(context), {
    acknowledgedIds: [1],
    unknownOutcomeIds: [2],
  });
  load.checkStoredIds([1]);
  load.checkStoredIds([1, 2]);
  assert.throws(() => load.checkStoredIds([2]), /lost: 1/);
  assert.throws(() => load.checkStoredIds([1, 3]), /refused writes are stored: 3/);
  assert.throws(() => load.checkStoredIds([1, 1]), /twice/);
});
