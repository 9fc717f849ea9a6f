// B5, F1: in a transaction, a bound of 0 in the header or the comment disables a nonzero bound in the other.
// @wakedb/client sends that header in every transaction(). CONTROL=1 omits the bound of 0.
// Bug id: sql-114.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const READ = "SELECT count(*) FROM t";
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", "CREATE TABLE t(x)");
const failures = [];
for (const [headerMs, commentMs] of [
  [0, 100],
  [100, 0],
]) {
  const first = await cluster.requireSql(node, "db", ["BEGIN", READ], { keepOpen: true });
  await cluster.requireSql(node, "db", "INSERT INTO t VALUES (1)");
  await sleep(1000);
  const hint = commentMs || !IS_CONTROL ? `/*+ max_staleness_ms=${commentMs} */ ` : "";
  const headers = headerMs || !IS_CONTROL ? { "wakedb-max-staleness-ms": `${headerMs}` } : {};
  const { status, json } = await cluster.runSql(node, "db", hint + READ, {
    baton: first.baton,
    headers,
  });
  if (status !== 400 || !json.message.includes("older than max_staleness_ms=100"))
    failures.push(`header ${headerMs}, comment ${commentMs}: ${status} ${JSON.stringify(json)}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "each stale read was refused");
