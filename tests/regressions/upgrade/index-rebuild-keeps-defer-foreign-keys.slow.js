// The index rebuild of the first write after an upgrade clears defer_foreign_keys.
// CONTROL=1 creates the database with this release.
// Bug id: sql-16.
import { once } from "node:events";
import fs from "node:fs";
import {
  IS_CONTROL,
  PREVIOUS_WAKEDB,
  WAKEDB,
  createTemporaryDirectory,
  reportVerdict,
  spawnProcess,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, runRequests, runWithoutErrors } from "../support/sql_requests.js";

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
await runWithoutErrors(node, "shop", [
  "CREATE TABLE parent(id INTEGER PRIMARY KEY, email)",
  "CREATE INDEX parent_email ON parent(lower(email))",
  "CREATE TABLE child(id REFERENCES parent)",
]);
node = await startRelease(WAKEDB);
const { errors } = await runRequests(node, "shop", [
  "PRAGMA defer_foreign_keys = ON",
  "BEGIN IMMEDIATE",
  "INSERT INTO child VALUES (1)",
  "INSERT INTO parent VALUES (1, 'a')",
  "COMMIT",
]);
reportVerdict(errors.some(Boolean), `errors: ${JSON.stringify(errors)}`);
