// A request within all documented limits (56 MiB of expanded SQL, a 9 MiB argument) must succeed through a node that
// forwards it. CONTROL=1 sends it to the primary.
// Bug id: ops-134.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { memory_limit: "2GiB" },
});
const primary = await cluster.addNode("us-1", "us");
const forwarder = await cluster.addNode("eu-1", "eu");
await cluster.requireAdmin(primary, "PUT", "/databases/shop", {});
const response = await cluster.runSql(IS_CONTROL ? primary : forwarder, "shop", [
  { type: "store_sql", sql_id: 1, sql: "SELECT 1 AS value".padEnd(2 ** 20) },
  ...Array(56).fill({ type: "execute", stmt: { sql_id: 1 } }),
  {
    type: "execute",
    stmt: { sql: "SELECT length(?)", args: [{ type: "text", value: "a".repeat(9 * 2 ** 20) }] },
  },
]);
reportVerdict(
  response.status !== 200,
  `the request got ${response.status} ${response.json?.message ?? ""}`,
);
