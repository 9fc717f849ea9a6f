import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { getDatabaseUrl, inspectDatabase, openClient } from "../e2e/support/api.js";
import { readBucket } from "../e2e/support/bucket.js";
import { startCluster } from "../e2e/support/cluster.js";
import { TestEnvironment, waitUntil } from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

// Larger than the wake packs, whose bytes are not counted.
const INSERT_SQL = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
  INSERT INTO t SELECT randomblob(4000) FROM n`;

async function fetchQueryHeaders(node, sql) {
  const response = await fetch(`${getDatabaseUrl(node, "shop")}v2/pipeline`, {
    method: "POST",
    body: JSON.stringify({ requests: [{ type: "execute", stmt: { sql } }, { type: "close" }] }),
  });
  assert.equal((await response.json()).results[0].type, "ok");
  return response.headers;
}

function readLogEvents(path, eventName) {
  return readFileSync(path, "utf8")
    .split("\n")
    .filter((line) => line.includes(`"event":"${eventName}"`))
    .map((line) => JSON.parse(line));
}

test("usage counts each request once, on replicas too, and survives sleep", async (context) => {
  const cli = await CommandLine.startWithCluster(context, "us,eu");
  const [primaryNode, replicaNode] = cli.cluster.nodes;
  cli.runWakedb("db create shop");
  await openClient(context, primaryNode, "shop", "ws").batch(["CREATE TABLE t (x)", INSERT_SQL]);
  cli.runWakedb("db sleep shop --drop-cache");
  await openClient(context, primaryNode, "shop").execute("SELECT max(x) FROM t");
  let requestCount = 2;
  await waitUntil("a replica answers", async () => {
    ++requestCount;
    const sql = "/*+ max_staleness_ms=60000 */ SELECT count(*) FROM t";
    return (await fetchQueryHeaders(replicaNode, sql)).get("Wakedb-Served-By").endsWith("replica");
  });
  await waitUntil(
    "the replica has reported",
    async () => (await inspectDatabase(replicaNode, "shop")).usage.requests >= requestCount,
  );

  cli.runWakedb("db sleep shop");
  const [{ state, usage }] = cli.runJson("db list");
  assert.deepEqual(
    [state, usage.requests, usage.rows_written, usage.wakes],
    ["sleeping", requestCount, 1000, 2],
  );
  assert.ok(usage.pages_read >= 500 && usage.store_read_bytes >= 1e6, JSON.stringify(usage));
  assert.ok(usage.cpu_time_us > 100 && usage.store_requests > 0, JSON.stringify(usage));
  assert.match(cli.runWakedb("db show shop"), /^rows_written +1000$/m);
  assert.equal(cli.runJson("db fork shop copy").usage.requests, 0);
});

test("top orders the active databases of all nodes", async (context) => {
  const cli = await CommandLine.startWithCluster(context, "us,eu");
  for (const name of ["idle", "reader", "writer --region eu"]) cli.runWakedb(`db create ${name}`);
  for (const name of ["idle", "writer"]) cli.runWakedb(`shell ${name}`, "CREATE TABLE t (x)");
  const reader = openClient(context, cli.cluster.nodes[0], "reader");
  const writer = openClient(context, cli.cluster.nodes[1], "writer");
  const runs = [
    ["--sort=rows_written", /^NAME +REQUESTS.*\nwriter .*\nreader .*\n$/],
    ["--sort=requests --limit=1", /^NAME.*\nreader .*\n$/],
  ].map(([flags, expected]) => ({
    ...cli.startInteractive(cli.executable, "db", "top", ...flags.split(" ")),
    expected,
  }));
  while (runs.some(({ child }) => child.exitCode === null)) {
    await writer.execute("INSERT INTO t VALUES (1)");
    for (let index = 0; index < 5; ++index) await reader.execute("SELECT 1");
  }
  for (const { exchangeText, expected } of runs) await exchangeText("", expected);
  cli.expectFailure("db top --seconds 21", /seconds must be an integer from 1 to 20/);
  cli.expectFailure("db top --sort size", /cpu_time_us/);
});

test("a slow query is logged without values, with its cross-region rounds", async (context) => {
  const flags = "--regions=us,eu --nodes-per-region=1 --store-profile=local --region-rtt-ms=100";
  // A hedge could store the location hint again after its deletion.
  const serveFlags = "--log-format=json --slow-query-threshold=250ms --hedge-requests=false";
  const { nodes, store } = await startCluster(context, ...`${flags} -- ${serveFlags}`.split(" "));
  const cli = new CommandLine(context, { WAKEDB_URL: nodes[0].url });
  cli.runWakedb("db import shop -", `CREATE TABLE t (x); ${INSERT_SQL};`);
  // The import stores a location hint in the background, which would save two rounds.
  const bucketUrl = `${store.url}/wakedb-eu`;
  const findHintKey = async () =>
    Object.keys(await readBucket(bucketUrl)).find((key) => key.endsWith("/manifests/shop"));
  await waitUntil("the location hint is stored", findHintKey);
  assert.ok((await fetch(`${bucketUrl}/${await findHintKey()}`, { method: "DELETE" })).ok);
  const sql = "SELECT max(x) FROM t /* secret */ WHERE x NOT IN ('secret', 42)";
  // The catalog entry, the manifest and the forwarded query.
  const timing = (await fetchQueryHeaders(nodes[1], sql)).get("Server-Timing");
  assert.match(timing, /cross-region;desc=3$/);
  const [event] = readLogEvents(nodes[1].log, "slow_query");
  assert.deepEqual(
    [event.database, event.served_by, event.cross_region_rounds, event.sql],
    ["shop", nodes[0].id, "3", "SELECT max(x) FROM t WHERE x NOT IN (?, ?)"],
  );
  assert.ok(event.rounds > 4 && event.store_bytes >= 1e6, JSON.stringify(event));
  assert.match(
    (await fetchQueryHeaders(nodes[1], "SELECT 1")).get("Server-Timing"),
    /rounds;desc=0, gets;desc=0, cross-region;desc=1$/,
  );
});

test("administration and refused tokens are logged with a fingerprint", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  const [node] = cli.cluster.nodes;
  cli.runWakedb("token generate-keys --output-dir .");
  await cli.cluster.killAndWipeNode(node, "SIGTERM");
  const { logPath } = await new TestEnvironment(context).startServer(
    node.argv.filter((flag) => flag !== "--insecure-dev"),
    async () => (await fetch(`${node.url}/readyz`)).ok,
    {
      WAKEDB_LOG_FORMAT: "json",
      WAKEDB_JWT_PUBLIC_KEY_FILE: `${cli.directory}/jwt-public.pem`,
      WAKEDB_CLUSTER_SECRET_FILE: `${cli.directory}/cluster-secret`,
      AWS_ACCESS_KEY_ID: "test",
      AWS_SECRET_ACCESS_KEY: "test",
    },
  );
  const token = cli.runWakedb("token create --private-key-file jwt-private.pem --admin").trim();
  cli.options.env.WAKEDB_TOKEN = token;
  for (const command of ["create shop", "list", "export shop shop.db", "delete shop --yes"])
    cli.runWakedb(`db ${command}`);
  cli.expectFailure("db fork absent copy", /NOT_FOUND/);
  cli.expectFailure("db list --auth-token invalid", /UNAUTHENTICATED/);
  for (const scheme of ["http", "ws"]) {
    const client = openClient(context, { ...node, authToken: "invalid" }, scheme, scheme);
    await assert.rejects(client.execute("SELECT 1"));
  }

  const hashToken = (text) => createHash("sha256").update(text).digest("hex").slice(0, 16);
  const events = readLogEvents(logPath, "audit");
  assert.deepEqual(
    events.map(({ method, path, status }) => `${method} ${path} ${status}`),
    [
      "PUT /admin/v1/databases/shop 201",
      "GET /admin/v1/databases/shop/export 200",
      "DELETE /admin/v1/databases/shop 200",
      "PUT /admin/v1/databases/copy 404",
    ],
  );
  assert.equal(events[3].token, hashToken(token));
  assert.deepEqual(JSON.parse(events[3].body), { fork_from: { database: "absent" } });
  assert.deepEqual(
    readLogEvents(logPath, "access_denied").map((event) => [event.database, event.token]),
    ["", "http", "ws"].map((name) => [name, hashToken("invalid")]),
  );
  assert.ok(!readFileSync(logPath, "utf8").includes(token));
});

test("every view of usage includes a statement that is still running", async (context) => {
  const cli = await CommandLine.startWithCluster(context);
  cli.runWakedb("db create shop");
  const sql =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
  const { child } = cli.startInteractive(
    cli.executable,
    "shell",
    "shop",
    `CREATE TABLE t AS ${sql}`,
  );
  await waitUntil("the totals rise", () => cli.runJson("db show shop").usage.cpu_time_us > 200_000);
  await waitUntil("a sample has CPU time", () => {
    const [{ usage }] = cli.runJson("db top --seconds 1").databases;
    return usage.cpu_time_us > 0 && usage.requests === 0;
  });
  assert.match(cli.runWakedb("db top-statements shop"), /^[\d.]+ +[\d.]+ +0 .* CREATE TABLE t AS/m);
  assert.equal(child.exitCode, null);
});
