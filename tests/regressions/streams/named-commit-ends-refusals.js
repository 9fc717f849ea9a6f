// After a failed BEGIN, statements are refused past COMMIT TRANSACTION name. CONTROL=1 omits the name.
// Bug id: sql-77.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const commit = `COMMIT TRANSACTION ${IS_CONTROL ? "" : "x"}`;
const { status, errors } = await cluster.runSql(node, "db", ["BEGIN UNKNOWN", commit, "SELECT 1"]);
reportVerdict(status !== 200 || Boolean(errors[2]), `SELECT: ${errors[2]?.code ?? status}`);
