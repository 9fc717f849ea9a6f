// After an upgrade, a join on an index of lower() times out until the database is written.
// CONTROL=1 creates the database with this release.
// Bug id: sql-17.
import { once } from "node:events";
import fs from "node:fs";
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  WAKEDB,
  createTemporaryDirectory,
  reportVerdict,
  runPipeline,
  spawnProcess,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const directory = createTemporaryDirectory();
let dev;
async function startRelease(executable) {
  if (dev) {
    dev.kill("SIGTERM");
    await once(dev, "exit");
  }
  const clusterFile = `${directory}/cluster.json`;
  fs.rmSync(clusterFile, { force: true });
  const flags =
    "--base-port 0 --regions us --nodes-per-region 1 -- --threads=2 --memory-limit=2GiB";
  dev = spawnProcess(
    [executable, "dev", "--data-dir", directory, ...flags.split(" ")],
    `${directory}/dev.log`,
  );
  await waitUntil(() => fs.existsSync(clusterFile), 60000, "the cluster is ready");
  return JSON.parse(fs.readFileSync(clusterFile, "utf8")).nodes[0];
}

let node = await startRelease(IS_CONTROL ? WAKEDB : PREVIOUS_WAKEDB);
await createDatabase(node, "shop");
const sql =
  "SELECT count(*) FROM invitation JOIN person ON lower(person.email) = lower(invitation.email)";
await runWithoutErrors(node, "shop", [
  "CREATE TABLE person(email)",
  "CREATE INDEX person_email ON person(lower(email))",
  "WITH RECURSIVE s(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM s LIMIT 100000) INSERT INTO person SELECT 'User' || x FROM s",
  "CREATE TABLE invitation AS SELECT * FROM person LIMIT 20000",
]);
const startTime = Date.now();
await runWithoutErrors(node, "shop", sql);
const initialDurationMs = Date.now() - startTime;
node = await startRelease(WAKEDB);
const response = await runPipeline(node, "shop", sql, { timeoutMs: 15000 });
reportVerdict(
  response.rows[0]?.[0][0] !== "20000",
  `before: ${initialDurationMs} ms; after: ${response.rows[0] ?? response.text}`,
);
