// Writes buckets with every kind of stored object, and checks that a binary opens them whole.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { join } from "node:path";

import { createClient } from "@libsql/client";

import {
  createDatabase,
  exportAndCheckDatabase,
  importDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  selectColumnFromFile,
  sendAdminRequest,
} from "./api.js";
import { readBucket, replaceBucket } from "./bucket.js";
import { startClusterWithBinary } from "./cluster.js";
import { waitUntil } from "./processes.js";

const REGIONS = ["us", "eu"];
const SETTINGS = [
  "--retention-period=87600h", // The maximum, so that restore points do not expire.
  "--tree-pack-bytes=3600", // Small enough to need page outlines.
  "--base-layer-bytes=128KiB",
  "--max-write-set-memory-bytes=256KiB",
];
const CREATE_ITEMS = "CREATE TABLE items(value UNIQUE)";
const SELECT_ITEMS = "SELECT value FROM items ORDER BY rowid";

export async function readFormatLevel(node) {
  const metrics = await (await fetch(`${node.url}/metrics`)).text();
  return Number(/^wakedb_format_level (\d+)/m.exec(metrics)?.[1] ?? 1);
}

function buildInsert(prefix, rowCount) {
  return `WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT ${rowCount})
    INSERT INTO items SELECT printf('%-900s', '${prefix}' || (id * 7919 % 10007)) FROM ids`;
}

function computeDigest(values) {
  const hash = createHash("sha256").update(JSON.stringify(values)).digest("hex");
  return `${values.length} rows, SHA-256 ${hash}`;
}

async function startFixtureCluster(context, binaryPath, nodeFlags = []) {
  const flags = [`--regions=${REGIONS}`, "--", ...SETTINGS, ...nodeFlags];
  const cluster = await startClusterWithBinary(context, binaryPath, ...flags);
  const [node] = cluster.nodes;
  return {
    ...cluster,
    node,
    getBucketUrl: (region) => `${cluster.store.url}/wakedb-${region}`,
    killNodes: () => Promise.all(cluster.nodes.map((member) => cluster.killAndWipeNode(member))),
    restartNodes: () => Promise.all(cluster.nodes.map(cluster.restartNode)),
    executeSql: (name, sql) => openClient(context, node, name).executeMultiple(sql),
    readItems: (name) => selectColumn(openClient(context, node, name), SELECT_ITEMS),
  };
}

export async function createFixture(context, binaryPath, nodeFlags) {
  const cluster = await startFixtureCluster(context, binaryPath, nodeFlags);
  const { node, executeSql, readItems } = cluster;
  const fixture = { digests: {}, restorePoints: [], buckets: {} };
  const sleepDatabase = (name) => sendAdminRequest(node, "POST", `databases/${name}/sleep`, {});
  const insertRows = async (database, rowCount = 1) => {
    await executeSql(database, buildInsert(`${fixture.restorePoints.length}-é-`, rowCount));
    const digest = (fixture.digests[database] = computeDigest(await readItems(database)));
    const { token } = await inspectDatabase(node, database);
    fixture.restorePoints.push({ database, token, digest });
  };

  const importPath = join(cluster.directory, "import.db");
  const file = createClient({ url: `file:${importPath}` });
  await file.executeMultiple(`PRAGMA page_size = 1024; PRAGMA encoding = 'UTF-16le';
    ${CREATE_ITEMS}; ${buildInsert("é", 100)}`);
  file.close();
  await importDatabase(node, "imported", importPath);
  await insertRows("imported");
  await sleepDatabase("imported");

  await createDatabase(node, "moved", { primary_region: "eu" });
  await executeSql("moved", CREATE_ITEMS);
  await sendAdminRequest(node, "PATCH", "databases/moved", { primary_region: "us" });
  for (const name of ["compacted", "crashed", "deleted", "recreated"]) {
    await createDatabase(node, name);
    await executeSql(name, `${CREATE_ITEMS}; ${buildInsert(name, 1)}`);
    await sleepDatabase(name);
  }
  for (const [name, database] of Object.entries({ fork: "deleted", "nested-fork": "fork" })) {
    await createDatabase(node, name, { fork_from: { database } });
    await insertRows(name);
    await sleepDatabase(name);
  }
  await sendAdminRequest(node, "DELETE", "databases/deleted");
  await sendAdminRequest(node, "DELETE", "databases/recreated");
  await createDatabase(node, "recreated");
  await executeSql("recreated", CREATE_ITEMS);
  await insertRows("recreated");
  await sleepDatabase("recreated");

  // Each sleep adds a layer, and only a database that stays in use is compacted.
  const countLayers = async () => (await inspectDatabase(node, "compacted")).layer_count;
  await insertRows("compacted", 300);
  for (let index = 0; index < 10; index++) {
    await insertRows("compacted");
    await insertRows("compacted");
    await sleepDatabase("compacted");
  }
  const layerCount = await countLayers();
  await waitUntil("layers are compacted", async () => {
    await executeSql("compacted", "SELECT count(*) FROM items");
    return (await countLayers()) < layerCount;
  });
  await insertRows("compacted");
  await sleepDatabase("compacted");

  // Each restart seals a stream. After the last crash, the newest commits are only in the log.
  for (const encoding of ["dictionary", "xor"]) {
    await insertRows("crashed");
    await insertRows("crashed");
    await cluster.killAndWipeNode(node);
    node.argv.push(`--page-encoding=${encoding}`);
    await cluster.restartNode(node);
  }
  await insertRows("crashed", 200);
  await insertRows("crashed");
  await insertRows("crashed");
  await insertRows("moved");
  assert.ok((await inspectDatabase(node, "crashed")).log_tail_bytes > 0);
  await cluster.killNodes();
  for (const region of REGIONS) {
    fixture.buckets[region] = await readBucket(cluster.getBucketUrl(region));
  }
  return fixture;
}

/** `formatLevel` is the newest level of `binaryPath`. */
export async function checkFixture(
  context,
  binaryPath,
  formatLevel,
  { digests, restorePoints, buckets },
) {
  const cluster = await startFixtureCluster(context, binaryPath);
  const { node, executeSql, readItems } = cluster;
  await cluster.killNodes();
  for (const region of REGIONS) await replaceBucket(cluster.getBucketUrl(region), buckets[region]);
  await cluster.restartNodes();
  await waitUntil(
    `the format level is ${formatLevel}`,
    async () => (await readFormatLevel(node)) === formatLevel,
  );

  const { databases } = await sendAdminRequest(node, "GET", "databases");
  assert.deepEqual(databases.map(({ name }) => name).sort(), Object.keys(digests).sort());
  await assert.rejects(inspectDatabase(node, "deleted"), { status: 404 });
  for (const [name, digest] of Object.entries(digests)) {
    const values = await readItems(name);
    assert.equal(computeDigest(values), digest, name);
    // The rest runs on a mix of the fixture's objects and this build's.
    await executeSql(name, "INSERT INTO items VALUES ('new')");
    await sendAdminRequest(node, "POST", `databases/${name}/sleep`, { drop_cache: true });
    const report = await sendAdminRequest(node, "POST", `databases/${name}/verify`, {});
    assert.deepEqual(report.damaged_wake_packs, []);
    const exportPath = join(cluster.directory, `${name}.db`);
    await exportAndCheckDatabase(node, name, exportPath);
    assert.deepEqual(await selectColumnFromFile(exportPath, SELECT_ITEMS), [...values, "new"]);
  }
  for (const [index, { database, token, digest }] of restorePoints.entries()) {
    const name = `restored-${index}`;
    await createDatabase(node, name, { fork_from: { database, token } });
    assert.equal(computeDigest(await readItems(name)), digest, `${database} at ${token}`);
  }
}
