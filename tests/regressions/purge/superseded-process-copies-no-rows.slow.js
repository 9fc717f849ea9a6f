// A database is deleted, its former owner is paused, and a new process takes the node id. After a purge the old process resumes,
// and copies the purged rows into a summary slot. CONTROL=1 gives the new process its own node id.
// Bug id: ops-43.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase, INSERT_MARKED_ROW, listMarkedKeys } from "../support/purge_support.js";

const SLOT_GROUP_SIZE = 16;
const cluster = await ManualCluster.start();
const owner = await cluster.addNode("us-1", "us");
for (const name of ["neighbor", "shop"]) await createItemDatabase(cluster, owner, name);
async function writeUntilSlotOffset(offset) {
  for (;;) {
    const keys = await cluster.listKeys("us", /\/log\/\w+\/\d+$/);
    const lastSlot = Math.max(...keys.map((key) => Number(key.split("/").at(-1))));
    if (lastSlot % SLOT_GROUP_SIZE === offset) return;
    await cluster.requireSql(owner, "neighbor", "INSERT INTO item VALUES (1)");
  }
}
await writeUntilSlotOffset(0);
await cluster.requireSql(owner, "shop", Array(3).fill(INSERT_MARKED_ROW));
await cluster.requireAdmin(owner, "DELETE", "/databases/shop");
await writeUntilSlotOffset(SLOT_GROUP_SIZE - 2);
owner.process.kill("SIGSTOP");
const successor = await cluster.addNode(IS_CONTROL ? "us-2" : "us-1", "us");
await sleep(Number(process.env.DELAY_MS ?? 0));
if ((await listMarkedKeys(cluster)).length === 0)
  throw new Error("no object has the marker before the purge");
await cluster.requireAdmin(successor, "POST", "/databases/shop/purge", {});
const keysAfterPurge = await listMarkedKeys(cluster);
const write = cluster.runSql(owner, "neighbor", "INSERT INTO item VALUES (2)");
await sleep(200);
owner.process.kill("SIGCONT");
const { status } = await write;
// An evicted process that keeps running trims its stream within 3 s.
await cluster.stopNode(owner, "SIGKILL");
await sleep(3000);
const keys = await listMarkedKeys(cluster);
reportVerdict(
  keys.length > 0,
  `${keysAfterPurge.length} objects hold the rows after the purge, and ${keys.length} after the neighbor's write (${status}) ${keys}`,
);
