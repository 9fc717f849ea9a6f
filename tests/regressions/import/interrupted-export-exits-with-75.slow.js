// Cuts off an export by killing its node, and repeats it through another node.
// CONTROL=1 kills the node before the export starts.
// Bug id: backup-12.
import fs from "node:fs";
import path from "node:path";
import { once } from "node:events";
import {
  IS_CONTROL,
  WAKEDB,
  createTemporaryDirectory,
  reportVerdict,
  sendRequest,
  sleep,
  spawnProcess,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { requireAdmin, requireSql, runDbCommand } from "../support/backup_store.js";

const cluster = await startCluster({ nodesPerRegion: 2 });
const [killedNode, otherNode] = cluster.nodes;
await requireAdmin(otherNode, "PUT", "/databases/shop", {});
await requireSql(otherNode, "shop", [
  "CREATE TABLE files (content)",
  "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 60000) INSERT INTO files SELECT randomblob(3900) FROM counter",
]);
await requireAdmin(otherNode, "POST", "/databases/shop/sleep", {});
await sendRequest(`${cluster.store.url}/_profile`, { method: "PUT", body: "standard" });
const directory = createTemporaryDirectory();
const [file, logPath] = [path.join(directory, "shop.db"), path.join(directory, "export.log")];
if (IS_CONTROL) {
  process.kill(killedNode.pid, "SIGKILL");
  await sleep(500);
}
const exit = once(
  spawnProcess([WAKEDB, "db", "export", "shop", file, "--url", killedNode.url], logPath),
  "exit",
);
if (!IS_CONTROL) {
  const hasBytes = (name) =>
    name.includes(".partial-") && fs.statSync(path.join(directory, name)).size > 0;
  await waitUntil(() => fs.readdirSync(directory).some(hasBytes), 30000, "the export streams");
  process.kill(killedNode.pid, "SIGKILL");
}
const [exitCode] = await exit;
if (exitCode === 0) throw new Error("the export ended before the kill");
console.log(fs.readFileSync(logPath, "utf8").trim());
if (runDbCommand(otherNode, ["export", "shop", file]).status !== 0)
  throw new Error("the repeated export failed");
reportVerdict(exitCode !== 75, `exit code ${exitCode}, and the retry succeeded`);
