// PREVIOUS_RELEASES lists the absolute paths of earlier releases, separated by colons. See docs/testing.md.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readdirSync, readFileSync, realpathSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";

import {
  createDatabase,
  exportAndCheckDatabase,
  inspectDatabase,
  openClient,
  selectColumn,
  selectValue,
  sendAdminRequest,
} from "./support/api.js";
import { startClusterWithBinary } from "./support/cluster.js";
import { waitUntil, WAKEDB_PATH } from "./support/processes.js";
import { checkFixture, createFixture, readFormatLevel } from "./support/store_fixture.js";
import { CREATE_WRITES, SELECT_WRITE_IDS, WriteLoad } from "./support/write_load.js";

// With this many names, each of the two nodes of the primary region owns some.
const DATABASE_NAMES = ["a", "b", "c", "d", "e", "f"];
// The index has enough interior pages for a tree pack.
const SCHEMA = `
  CREATE TABLE items(id INTEGER PRIMARY KEY, key UNIQUE DEFAULT (hex(randomblob(30))));
  WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 5000)
  INSERT INTO items(id) SELECT id FROM ids`;
const INSERT_ITEM = "INSERT INTO items DEFAULT VALUES RETURNING id";
const COUNT_ITEMS = "SELECT count(*) FROM items";
const DECODING_ERROR = /malformed|format version|has no handler|peer_protocol_error|_unreadable/;

/** Waits until a replica answers through `node`. Every answer must have `expectedCount` rows. */
async function checkReplicaRead(node, name, token, expectedCount) {
  const counts = new Set();
  await waitUntil(`a replica of ${name} answers through ${node.id}`, async () => {
    const requests = [{ type: "execute", stmt: { sql: COUNT_ITEMS } }, { type: "close" }];
    const response = await fetch(`${node.url}/db/${name}/v2/pipeline`, {
      method: "POST",
      headers: { "Wakedb-Min-Token": token },
      body: JSON.stringify({ requests }),
    });
    counts.add(Number((await response.json()).results[0].response.result.rows[0][0].value));
    return response.headers.get("Wakedb-Served-By").includes("role=replica");
  });
  assert.deepEqual([...counts], [expectedCount]);
}

/** A large result is streamed between nodes, with its token ahead of the rows. */
async function checkCursor(node, name, token, expectedCount) {
  const response = await fetch(`${node.url}/db/${name}/v3/cursor`, {
    method: "POST",
    body: JSON.stringify({ batch: { steps: [{ stmt: { sql: "SELECT * FROM items" } }] } }),
  });
  assert.equal((await response.text()).match(/"type":"row"/g)?.length, expectedCount);
  assert.equal(response.headers.get("Wakedb-Commit-Token"), token);
}

/** Two regions of two nodes of the previous release, with continuous writes through each node. */
class UpgradeCluster {
  #restorePoints = [];

  static async start(context, previousPath) {
    const flags = ["--regions=us,eu", "--nodes-per-region=2", "--", "--threads=2"];
    const cluster = await startClusterWithBinary(context, previousPath, ...flags);
    const [node] = cluster.nodes;
    for (const name of ["load", ...DATABASE_NAMES]) {
      await createDatabase(node, name);
      await openClient(context, node, name).executeMultiple(`${CREATE_WRITES}; ${SCHEMA}`);
    }
    const load = new WriteLoad(context);
    load.startWriters(cluster.nodes.map((member) => openClient(context, member, "load")));
    return Object.assign(new UpgradeCluster(), cluster, { context, load });
  }

  async replaceNode(node, binaryPath, signal, extraFlags = []) {
    await this.killAndWipeNode(node, signal);
    node.baseFlags ??= node.argv.slice(1);
    node.argv = [binaryPath, ...node.baseFlags, ...extraFlags];
    await this.restartNode(node);
    assert.equal(realpathSync(`/proc/${node.pid}/exe`), realpathSync(binaryPath));
    await this.load.waitForAcknowledgements(100);
    await Promise.all(DATABASE_NAMES.map((name, index) => this.exerciseDatabase(name, index)));
  }

  /** Sends each kind of peer message from every node, and rewrites each kind of stored object. */
  async exerciseDatabase(name, index) {
    let rowCount, token;
    for (const node of this.nodes) {
      const transaction = await openClient(this.context, node, name).transaction("write");
      rowCount = await selectValue(transaction, INSERT_ITEM);
      await transaction.commit();
      ({ token } = await inspectDatabase(node, name));
      await checkCursor(node, name, token, rowCount);
      if (node.region === "eu") await checkReplicaRead(node, name, token, rowCount);
    }
    const node = this.nodes[index % this.nodes.length];
    this.#restorePoints.push({ database: name, token, rowCount });
    const forkName = `${name}-fork-${rowCount}`;
    await createDatabase(node, forkName, { fork_from: { database: name } });
    await sendAdminRequest(node, "POST", `databases/${name}/sleep`, { drop_cache: true });
    for (const reader of this.nodes) {
      await sendAdminRequest(reader, "POST", `databases/${name}/verify`, {});
      const client = openClient(this.context, reader, forkName);
      assert.equal(await selectValue(client, COUNT_ITEMS), rowCount);
    }
    await sendAdminRequest(node, "DELETE", `databases/${forkName}`);
  }

  async expectFormatLevel(level) {
    for (const node of this.nodes) assert.equal(await readFormatLevel(node), level, node.id);
  }

  async finishUpgrade() {
    for (const node of this.nodes) {
      await waitUntil(`${node.id} has level 5`, async () => (await readFormatLevel(node)) === 5);
    }
    await this.replaceNode(this.nodes[0], WAKEDB_PATH, "SIGKILL");
    await this.load.stopWriters();
    for (const node of this.nodes) {
      const client = openClient(this.context, node, "load");
      this.load.checkStoredIds(await selectColumn(client, SELECT_WRITE_IDS));
    }
    const [node] = this.nodes;
    await exportAndCheckDatabase(node, "load", join(this.directory, "load.db"));
    for (const [index, { database, token, rowCount }] of this.#restorePoints.entries()) {
      const name = `restored-${index}`;
      await createDatabase(node, name, { fork_from: { database, token } });
      assert.equal(await selectValue(openClient(this.context, node, name), COUNT_ITEMS), rowCount);
    }
    // A retry can hide an object or message that one release cannot decode.
    const restartLogs = readdirSync(this.directory).filter((name) => name.endsWith(".log"));
    const errorLines = [...this.nodes.map(({ log }) => log), ...restartLogs]
      .flatMap((path) => readFileSync(resolve(this.directory, path), "utf8").split("\n"))
      .filter((line) => DECODING_ERROR.test(line));
    assert.deepEqual(errorLines, []);
    this.context.diagnostic(`${this.load.acknowledgedIds.length} writes acknowledged`);
  }
}

const previousPaths = process.env.PREVIOUS_RELEASES?.split(":").filter(Boolean) ?? [];
if (previousPaths.length === 0)
  test("upgrades from earlier releases", { skip: "PREVIOUS_RELEASES is not set" });

for (const previousPath of previousPaths) {
  const version = execFileSync(previousPath, ["--version"], { encoding: "utf8" }).trim();
  // Release 0.N.0 has format level N.
  const previousLevel = Number(/ 0\.(\d+)\./.exec(version)[1]);
  const levelFlags = [`--max-format-level=${previousLevel}`];

  test(`a rolling upgrade from ${version} changes formats after the last node`, async (context) => {
    const cluster = await UpgradeCluster.start(context, previousPath);
    for (const node of cluster.nodes) {
      await cluster.expectFormatLevel(previousLevel);
      await cluster.replaceNode(node, WAKEDB_PATH, "SIGTERM");
    }
    await cluster.finishUpgrade();
  });

  test(`max_format_level keeps a rollback to ${version} possible through crashes`, async (context) => {
    const cluster = await UpgradeCluster.start(context, previousPath);
    for (const node of [...cluster.nodes].reverse()) {
      await cluster.replaceNode(node, WAKEDB_PATH, "SIGKILL", levelFlags);
    }
    await cluster.expectFormatLevel(previousLevel);
    for (const binaryPath of [previousPath, WAKEDB_PATH]) {
      for (const node of cluster.nodes) await cluster.replaceNode(node, binaryPath, "SIGKILL");
    }
    await cluster.finishUpgrade();
  });

  test(`${version} opens everything that is stored at its level`, async (context) => {
    const fixture = await createFixture(context, WAKEDB_PATH, levelFlags);
    await checkFixture(context, previousPath, previousLevel, fixture);
  });
}
