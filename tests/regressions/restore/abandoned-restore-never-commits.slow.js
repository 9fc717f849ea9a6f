// A restore that a paused node has not read yet is executed when that node resumes, although its
// caller gave up long before. CONTROL=1 pauses the same node, but sends no restore to it.
// Bug id: backup-01.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { requireAdmin, requireSql } from "../support/backup_store.js";

const cluster = await startCluster({ nodesPerRegion: 2 });
const readRows = async (node) =>
  (await requireSql(node, "shop", "SELECT group_concat(name) FROM orders")).rows[0][0][0];
await requireAdmin(cluster.nodes[0], "PUT", "/databases/shop", {});
const { token } = await requireSql(cluster.nodes[0], "shop", [
  "CREATE TABLE orders (name)",
  "INSERT INTO orders VALUES ('first')",
]);
await requireSql(cluster.nodes[0], "shop", "INSERT INTO orders VALUES ('mistake')");
const { owner } = await requireAdmin(cluster.nodes[0], "GET", "/databases/shop");
const pausedNode = cluster.nodes.find((node) => node.id === owner);
const otherNode = cluster.nodes.find((node) => node.id !== owner);
// Opens the peer connection of each worker thread, as any forwarded traffic does.
await Promise.all(Array.from({ length: 16 }, () => readRows(otherNode)));
await requireAdmin(otherNode, "POST", "/databases/shop/sleep", {});

process.kill(pausedNode.pid, "SIGSTOP");
if (IS_CONTROL) await sleep(4000);
else
  console.log(
    `first restore: ${(await sendAdmin(otherNode, "POST", "/databases/shop/restore", { token })).status}`,
  );
// docs/api.md: after a 504, "check before repeating it".
await waitUntil(
  async () => (await runPipeline(otherNode, "shop", "SELECT 1")).status === 200,
  30000,
  "shop is readable",
);
console.log(`check: ${await readRows(otherNode)}`);
await requireAdmin(otherNode, "POST", "/databases/shop/restore", { token });
await requireSql(otherNode, "shop", "INSERT INTO orders VALUES ('acknowledged')");
const expectedRows = await readRows(otherNode);
console.log(`after the confirmed restore and a write: ${expectedRows}`);
// With the default idle_timeout of 30 s, so that the pause also exceeds every request timeout.
await waitUntil(
  async () => (await requireAdmin(otherNode, "GET", "/databases/shop")).state === "sleeping",
  60000,
  "shop sleeps",
);
process.kill(pausedNode.pid, "SIGCONT");
await sleep(4000);
const finalRows = await readRows(otherNode);
reportVerdict(
  finalRows !== expectedRows,
  `rows after the node resumed: ${finalRows}; expected: ${expectedRows}`,
);
