// With the primary unreachable, a replica refuses a read within its bound if the plan has a stale
// index, although it could scan. CONTROL=1 writes with this release.
// Bug id: sql-25.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { request_timeout: "3s" },
});
await loadFixture(
  cluster,
  "replica-reads-without-stale-index",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "CREATE TABLE documents(body)",
      "CREATE INDEX by_kind ON documents(body ->> 'kind')",
      `INSERT INTO documents VALUES ('{"kind": 1}'), ('{"kind": 2}')`,
    ]);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const primary = await cluster.addNode("a", "us");
const replica = await cluster.addNode("b", "eu");
const readFromReplica = (sql) =>
  cluster.runSql(replica, "db", sql, { headers: { "wakedb-max-staleness-ms": "60000" } });
const scanSql = "SELECT body FROM documents";
await waitUntil(
  async () =>
    (await readFromReplica(scanSql)).headers.get("wakedb-served-by")?.includes("role=replica"),
  30000,
  "the replica serves reads",
);

primary.process.kill("SIGSTOP");
const lookup = await readFromReplica(`${scanSql} WHERE body ->> 'kind' = 1`);
const scan = await readFromReplica(scanSql);
reportVerdict(lookup.status !== 200, `lookup: ${lookup.status}; scan: ${scan.status}`);
