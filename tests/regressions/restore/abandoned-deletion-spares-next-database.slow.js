// A paused node executes a DELETE whose client disconnected 30 s earlier, against the name's next database.
// CONTROL=1 pauses the same node, but sends no request to it.
// Bug id: backup-14.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { requireAdmin, requireSql } from "../support/backup_store.js";

const [pausedNode, otherNode] = (await startCluster({ nodesPerRegion: 2 })).nodes;
await requireAdmin(otherNode, "PUT", "/databases/shop", {});
process.kill(pausedNode.pid, "SIGSTOP");
if (IS_CONTROL) await sleep(5000);
else
  console.log(
    `first DELETE: ${(await sendAdmin(pausedNode, "DELETE", "/databases/shop?purge=true", undefined, { timeoutMs: 5000 })).text}`,
  );
await requireAdmin(otherNode, "DELETE", "/databases/shop?purge=true");
await requireAdmin(otherNode, "PUT", "/databases/shop", {});
await requireSql(otherNode, "shop", [
  "CREATE TABLE orders (name)",
  "INSERT INTO orders VALUES ('acknowledged')",
]);
await sleep(30000);
process.kill(pausedNode.pid, "SIGCONT");
await sleep(5000);
const response = await runPipeline(otherNode, "shop", "SELECT name FROM orders");
if (response.status !== 200 && response.status !== 404)
  throw new Error(`read: ${response.status} ${response.text}`);
const { databases } = await requireAdmin(otherNode, "GET", "/deleted-databases");
reportVerdict(
  response.status === 404,
  `read of the new database: ${response.status}; restorable databases: ${databases.length}`,
);
