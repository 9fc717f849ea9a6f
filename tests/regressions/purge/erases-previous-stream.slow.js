// A node rotates its stream, because one database cannot flush. A database that is still on the previous stream is purged.
// That stream then copies its rows into a summary slot. CONTROL=1 lets the flush succeed, so there is no rotation.
// flush_interval and max_retained_slots are lowered to shorten the run.
// Bug id: ops-35.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MARKER = "CONFIDENTIAL-ROW";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { flush_interval: "5s", max_retained_slots: 100 },
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
// The node of the rotation itself would seal the previous stream (ops-34).
const purger = await cluster.addNode("eu-1", "eu");
const { id: blockedId } = await cluster.requireAdmin(node, "PUT", "/databases/blocked", {});
node.proxy.intercept = (request) =>
  !IS_CONTROL && request.method === "PUT" && request.url.includes(`/layers/${blockedId}/`)
    ? 503
    : "pass";
// After a wake by a read, the commit is in the log.
await cluster.requireSql(node, "blocked", "SELECT 1");
await cluster.requireSql(node, "blocked", "CREATE TABLE item (value)");

// A temporary table keeps a database on the previous stream.
const batons = {};
async function runInSession(name, sql, keepOpen = true) {
  const response = await cluster.requireSql(node, name, sql, { baton: batons[name], keepOpen });
  batons[name] = response.baton;
}
for (const name of ["shop", "neighbor"]) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await runInSession(name, ["CREATE TABLE item (value)", "CREATE TEMP TABLE scratch (value)"]);
}
const writeNeighbor = () => runInSession("neighbor", "INSERT INTO item VALUES (1)");
const startTime = Date.now();
await waitUntil(
  async () => {
    for (let index = 0; index < 10; ++index) await writeNeighbor();
    await runInSession("shop", "SELECT count(*) FROM scratch");
    if (IS_CONTROL) return Date.now() - startTime > 10000;
    return (await cluster.listKeys("us", /\/streams\//)).length > 1;
  },
  120000,
  "the node opens a second stream",
);
await sleep(2000);

// The purged rows go to the first slots of a group of 16.
async function findLastSlot() {
  const keys = await cluster.listKeys("us", /\/log\//);
  return Math.max(...keys.map((key) => Number(key.split("/").at(-1))));
}
do await writeNeighbor();
while ((await findLastSlot()) % 16 !== 1);
// Random padding keeps the pages incompressible, so the marker is stored literally.
const insertSql = `INSERT INTO item VALUES (unhex(hex(randomblob(1900)) || hex('${MARKER}') || hex(randomblob(1900))))`;
await runInSession("shop", [insertSql, insertSql], false);
await cluster.requireAdmin(purger, "DELETE", "/databases/shop?purge=true");

async function findMarkedKeys() {
  const markedKeys = [];
  for (const key of await cluster.listKeys("us")) {
    const response = await fetch(cluster.buildObjectUrl("us", key));
    if (Buffer.from(await response.arrayBuffer()).includes(MARKER)) markedKeys.push(key);
  }
  return markedKeys;
}
for (let index = 0; index < 20; ++index) await writeNeighbor();
const markedKeys = await findMarkedKeys();
reportVerdict(
  markedKeys.length > 0,
  `${markedKeys.length} objects hold the purged rows after the neighbor's next writes ${markedKeys}`,
);
