// A stream cannot resume after a cursor that sets a PRAGMA and returns over 256 KiB. CONTROL=1 returns less.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const steps = ["PRAGMA foreign_keys = ON", `SELECT zeroblob(${IS_CONTROL ? 1e5 : 1e6})`].map(
  (sql) => ({ stmt: { sql } }),
);
const { text } = await sendRequest(`${node.url}/db/db/v3/cursor`, {
  body: { batch: { steps } },
  headers: cluster.buildHeaders(),
});
const { baton } = JSON.parse(text.split("\n")[0]);
if (!baton) throw new Error(`the cursor has no baton: ${text.slice(0, 200)}`);
await cluster.stopNode(node);
await cluster.startNode(node);
const { status, json } = await cluster.runSql(node, "db", "SELECT 1", { baton });
reportVerdict(status !== 200, `status ${status} ${json?.code ?? ""}`);
