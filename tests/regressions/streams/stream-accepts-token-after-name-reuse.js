// An HTTP stream outlives its database, whose name is reused. Its next requests have a minimum token of the new
// database. CONTROL=1 omits that header.
// Bug id: lead-511.
import { IS_CONTROL, reportVerdict, runPipeline, sendAdmin } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const {
  nodes: [node],
} = await core.startProxiedCluster(["us-1"], { hasStoreProxies: false });
async function createDatabase() {
  await core.createDatabase(node, "shop");
  return core.requireSuccess(await runPipeline(node, "shop", "CREATE TABLE t(value)")).token;
}
await createDatabase();
let { baton } = core.requireSuccess(
  await runPipeline(node, "shop", "SELECT * FROM t", { keepOpen: true }),
);
core.requireSuccess(await sendAdmin(node, "DELETE", "/databases/shop"));
const token = await createDatabase();
console.log("the new database's token:", token);

const headers = IS_CONTROL ? {} : { "wakedb-min-token": token };
let response;
let isReportedAsExpired = false;
for (const sql of ["SELECT * FROM t", "SELECT * FROM t", "ROLLBACK", "SELECT * FROM t"]) {
  response = await runPipeline(node, "shop", sql, { baton, keepOpen: true, headers });
  baton = response.baton ?? baton;
  isReportedAsExpired ||= response.json?.code === "STREAM_EXPIRED";
  console.log(sql, response.status, response.json?.code ?? "", response.json?.message ?? "");
}
reportVerdict(
  response.status !== 200 || !isReportedAsExpired,
  `the fourth request got ${response.status} ${response.json?.message ?? ""}`,
);
