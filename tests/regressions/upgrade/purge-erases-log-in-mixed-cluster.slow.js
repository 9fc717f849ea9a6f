// A 0.3.0 node owns two databases with unflushed commits, and a current node purges one of them.
// No object may keep its rows, and 0.3.0 must recover the other database from the rewritten log.
// Bug id: known-32.
import { PREVIOUS_WAKEDB, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MARKER = "CONFIDENTIAL-ROW";
const ROW_COUNT = 20;
const cluster = await ManualCluster.start();
const oldNode = await cluster.addNode("us-1", "us", { binary: PREVIOUS_WAKEDB });
await Promise.all(
  ["neighbor", "shop"].map(async (name) => {
    await cluster.requireAdmin(oldNode, "PUT", `/databases/${name}`, {});
    await cluster.requireSql(oldNode, name, "CREATE TABLE item (value)");
    // Random padding keeps the pages incompressible, so the marker is stored literally.
    const value = `unhex(hex(randomblob(1900)) || hex('${name === "shop" ? MARKER : ""}') || hex(randomblob(1900)))`;
    for (let index = 0; index < ROW_COUNT; ++index)
      await cluster.requireSql(oldNode, name, `INSERT INTO item VALUES (${value})`);
  }),
);
async function countMarkedObjects() {
  let count = 0;
  for (const key of await cluster.listKeys("us")) {
    const response = await fetch(cluster.buildObjectUrl("us", key));
    count += Buffer.from(await response.arrayBuffer()).includes(MARKER);
  }
  return count;
}
if ((await countMarkedObjects()) === 0)
  throw new Error("no object has the marker before the purge");

const newNode = await cluster.addNode("us-2", "us");
await cluster.requireAdmin(newNode, "DELETE", "/databases/shop?purge=true");
const markedCount = await countMarkedObjects();
await cluster.stopNode(newNode, "SIGKILL");
await cluster.stopNode(oldNode, "SIGKILL");
await cluster.startNode(oldNode);
const rowCount = (await cluster.requireSql(oldNode, "neighbor", "SELECT 1 FROM item")).rows[0]
  .length;
reportVerdict(
  markedCount > 0 || rowCount !== ROW_COUNT,
  `${markedCount} objects hold the purged rows; the neighbor has ${rowCount} of ${ROW_COUNT} rows`,
);
