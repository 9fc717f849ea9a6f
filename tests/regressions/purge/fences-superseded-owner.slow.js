// An owner is paused, and a new process takes its node id. Its database's manifest is damaged, so the database is purged and created again.
// The old process resumes, and acknowledges a write to the purged database. The request was sent after the new database was created.
// CONTROL=1 gives the new process its own node id. DAMAGE=0 omits the damage. RESTART_COUNT is the number of new processes.
// Bug id: ops-42.
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { createItemDatabase } from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const owner = await cluster.addNode("us-1", "us");
await createItemDatabase(cluster, owner, "shop");
await cluster.requireSql(owner, "shop", "INSERT INTO item VALUES ('purged')");
owner.process.kill("SIGSTOP");
for (let index = 1; index < Number(process.env.RESTART_COUNT ?? 1); ++index)
  await cluster.stopNode(await cluster.addNode("us-1", "us"), "SIGKILL");
const successor = await cluster.addNode(IS_CONTROL ? "us-2" : "us-1", "us");
if (process.env.DAMAGE !== "0") {
  const [key] = await cluster.listKeys("us", /manifests?\/shop$/);
  if (!key) throw new Error(`no manifest in ${await cluster.listKeys("us")}`);
  await sendRequest(cluster.buildObjectUrl("us", key), { method: "PUT", body: Buffer.alloc(1) });
}
await sleep(Number(process.env.DELAY_MS ?? 0));
await waitUntil(
  async () =>
    (await cluster.sendAdmin(successor, "DELETE", "/databases/shop?purge=true")).status === 200,
  60000,
  "the purge succeeds",
);
await createItemDatabase(cluster, successor, "shop");
const requests = [
  cluster.runSql(owner, "shop", "SELECT value FROM item"),
  cluster.runSql(owner, "shop", "INSERT INTO item VALUES ('acknowledged')"),
];
await sleep(200);
owner.process.kill("SIGCONT");
const [read, write] = await Promise.all(requests);
const { rows } = await cluster.requireSql(successor, "shop", "SELECT value FROM item");
const isWriteLost = write.status === 200 && !write.errors[0] && rows[0].length === 0;
reportVerdict(
  isWriteLost || `${read.rows[0]}`.includes("purged"),
  `the read got ${read.status} [${read.rows[0] ?? read.text}], the write ${write.status}, and the live database has [${rows[0]}]`,
);
