// Each file in store_fixtures/ is a bucket that a release wrote, and every later release must open
// it. Never rewrite one. After a format change, add one by running this file with
// NEW_STORE_FIXTURE=NAME.json.

import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import {
  createDatabase,
  exportAndCheckDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  sendAdminRequest,
} from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { REPOSITORY_ROOT } from "./support/processes.js";

const FIXTURE_DIRECTORY = join(REPOSITORY_ROOT, "tests/e2e/store_fixtures");

async function startSingleNode(context) {
  // The longest retention period keeps the fixtures' restore points from expiring.
  // The tree pack is small enough to need page outlines.
  const settings = ["--retention-period=87600h", "--tree-pack-bytes=3600"];
  const cluster = await startCluster(context, "--regions=us", "--", ...settings);
  return { cluster, node: cluster.nodes[0], bucketUrl: `${cluster.store.url}/wakedb-us` };
}

async function readBucket(bucketUrl) {
  const listing = await (await fetch(`${bucketUrl}?list-type=2`)).text();
  const objects = {};
  for (const [, key] of listing.matchAll(/<Key>(.*?)<\/Key>/g)) {
    const response = await fetch(`${bucketUrl}/${key}`);
    objects[key] = Buffer.from(await response.arrayBuffer()).toString("base64");
  }
  return objects;
}

async function createFixture(context) {
  const { cluster, node, bucketUrl } = await startSingleNode(context);
  const executeSql = (name, sql) => openClient(context, node, name).executeMultiple(sql);
  const sleepDatabase = (name) => sendAdminRequest(node, "POST", `databases/${name}/sleep`, {});
  for (const name of ["sleeping", "crashed", "deleted"]) {
    await createDatabase(node, name);
    await executeSql(name, `CREATE TABLE items(value); INSERT INTO items VALUES ('${name}')`);
    await sleepDatabase(name);
  }
  await createDatabase(node, "fork", { fork_from: { database: "deleted" } });
  await sendAdminRequest(node, "DELETE", "databases/deleted");
  await executeSql(
    "sleeping",
    `CREATE TABLE keys(key PRIMARY KEY) WITHOUT ROWID;
     WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 300)
     INSERT INTO keys SELECT printf('%-900s', id || hex(randomblob(20))) FROM ids`,
  );
  await executeSql("sleeping", "INSERT INTO items VALUES ('restore point')");
  const { token } = await inspectDatabase(node, "sleeping");
  await executeSql("sleeping", "INSERT INTO items VALUES ('last')");
  await sleepDatabase("sleeping");

  // The first crash leaves a sealed stream, and the second a commit that is in the log alone.
  await executeSql("crashed", "INSERT INTO items VALUES ('recovered')");
  await cluster.killAndWipeNode(node);
  await cluster.restartNode(node);
  await executeSql("crashed", "INSERT INTO items VALUES ('log tail')");
  await cluster.killAndWipeNode(node);
  return { restoreToken: token, objects: await readBucket(bucketUrl) };
}

async function checkFixture(context, { restoreToken, objects }) {
  assert.equal(typeof restoreToken, "string");
  const { cluster, node, bucketUrl } = await startSingleNode(context);
  await cluster.killAndWipeNode(node);
  for (const [key, encodedBytes] of Object.entries(objects)) {
    const body = Buffer.from(encodedBytes, "base64");
    assert.ok((await fetch(`${bucketUrl}/${key}`, { method: "PUT", body })).ok);
  }
  await cluster.restartNode(node);

  await createDatabase(node, "restored", {
    fork_from: { database: "sleeping", token: restoreToken },
  });
  const expectedValues = {
    sleeping: ["sleeping", "restore point", "last"],
    restored: ["sleeping", "restore point"],
    crashed: ["crashed", "recovered", "log tail"],
    fork: ["deleted"],
  };
  for (const [name, values] of Object.entries(expectedValues)) {
    const client = openClient(context, node, name);
    await client.execute("INSERT INTO items VALUES ('new')");
    assert.deepEqual(await selectColumn(client, "SELECT value FROM items"), [...values, "new"]);
    await exportAndCheckDatabase(node, name, join(cluster.directory, `${name}.db`));
  }
  await assert.rejects(inspectDatabase(node, "deleted"), { status: 404 });
}

test("opens a bucket written by this build", async (context) => {
  const fixture = await createFixture(context);
  await checkFixture(context, fixture);
  if (process.env.NEW_STORE_FIXTURE) {
    const path = join(FIXTURE_DIRECTORY, process.env.NEW_STORE_FIXTURE);
    writeFileSync(path, `${JSON.stringify(fixture, null, 1)}\n`, { flag: "wx" });
  }
});

for (const fileName of readdirSync(FIXTURE_DIRECTORY)) {
  test(`opens the bucket in ${fileName}`, (context) =>
    checkFixture(context, JSON.parse(readFileSync(join(FIXTURE_DIRECTORY, fileName)))));
}
