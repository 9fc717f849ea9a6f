// Follows "A lost region" in docs/operations.md for a region whose nodes are dead, and runs its commands as they are printed.
// CONTROL=1 restarts the region instead, as its step 2 says.
import { execFile } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { IS_CONTROL, reportVerdict, waitUntil, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const NAMES = ["awake", "sleeping", "unused"];
const manual = fs.readFileSync(new URL("../../../docs/operations.md", import.meta.url), "utf8");
const runbook = manual.split("### A lost region")[1].split("**If its bucket is unavailable")[0];
const commands = [...runbook.matchAll(/```sh\n(.*?)```/gs)].map((match) => match[1]);

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const node = await cluster.addNode("us-1", "us");
const lostNode = await cluster.addNode("eu-1", "eu");
for (const name of NAMES) {
  await cluster.requireAdmin(lostNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(lostNode, name, "CREATE TABLE item (id INTEGER PRIMARY KEY)");
  await cluster.requireSql(lostNode, name, "INSERT INTO item VALUES (1)");
}
await cluster.requireAdmin(lostNode, "POST", "/databases/sleeping/sleep", {});
await cluster.stopNode(lostNode, "SIGKILL");

const insertItem = (name) => cluster.runSql(node, name, "INSERT OR IGNORE INTO item VALUES (2)");
for (const name of ["awake", "sleeping"])
  await waitUntil(
    async () => (await insertItem(name)).status === 200,
    120000,
    `${name} fails over`,
  );

const inspectDatabase = (name) => cluster.requireAdmin(node, "GET", `/databases/${name}`);
if (IS_CONTROL) {
  await cluster.startNode(lostNode);
  const isHandedBack = async () => (await inspectDatabase("awake")).owner !== node.id;
  await waitUntil(isHandedBack, 120000, "the database is handed back");
} else {
  fs.symlinkSync(WAKEDB, path.join(cluster.directory, "wakedb"));
  const env = { PATH: `${cluster.directory}:${process.env.PATH}`, WAKEDB_URL: node.url };
  for (const command of commands)
    await promisify(execFile)("bash", ["-eo", "pipefail", "-c", command], { env, timeout: 200000 });
}

const states = [];
for (const name of NAMES) {
  await insertItem(name);
  const { rows } = await cluster.requireSql(node, name, "SELECT group_concat(id) FROM item");
  const status = await inspectDatabase(name);
  states.push(`ids ${rows[0][0][0]} in ${status.primary_region}/${status.data_region}`);
}
const region = IS_CONTROL ? "eu" : "us";
reportVerdict(
  states.some((state) => state !== `ids 1,2 in ${region}/${region}`),
  `after ${commands.length} commands: ${states.join("; ")}`,
);
