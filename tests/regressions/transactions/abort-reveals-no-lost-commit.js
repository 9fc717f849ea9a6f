// A statement has the same error on both states, but aborts its transaction only on an unconfirmed commit that is then
// lost. The next statement must not report that abort (A7). CONTROL=1 omits the commit.
// Bug id: transaction-01.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { usesProxy: true });
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE flags AS SELECT 0 AS value",
  `CREATE TRIGGER refuse BEFORE INSERT ON flags BEGIN
     SELECT RAISE(ROLLBACK, 'refused') FROM flags WHERE value = 1;
     SELECT RAISE(ABORT, 'refused');
   END`,
]);

let isPutHeld = false;
node.proxy.intercept = ({ method, url }) => {
  if (method !== "PUT" || !url.includes("/log/")) return "pass";
  isPutHeld = true;
  return new Promise(() => {});
};
if (!IS_CONTROL) {
  void cluster.runSql(node, "db", "UPDATE flags SET value = 1");
  await waitUntil(() => isPutHeld, 60000, "the commit is unconfirmed");
}

const errorCodes = [];
async function runTransaction() {
  let baton = null;
  for (const sql of ["BEGIN IMMEDIATE", "INSERT INTO flags VALUES (2)", "SELECT 1"]) {
    const response = await cluster.runSql(node, "db", sql, { baton, keepOpen: true });
    if (response.status !== 200) return;
    baton = response.baton;
    errorCodes.push(response.errors[0]?.code ?? "OK");
  }
}
const transaction = runTransaction();
await waitUntil(() => errorCodes.length > 0, 60000, "BEGIN is answered");
await Promise.race([transaction, sleep(1000)]);
await cluster.stopNode(node, "SIGKILL");
reportVerdict(errorCodes.includes("SQLITE_ABORT"), `results: ${errorCodes.join(", ")}`);
