// A cursor in a deferred transaction sends its headers at the first 64 KiB. A later write moves the
// transaction to the head, so its later rows are newer than Wakedb-Commit-Token.
// CONTROL=1 makes the first result small.
// Bug id: sql-41.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE accounts(balance)", "CREATE TABLE visits(id)"]);
const { baton } = await cluster.requireSql(node, "db", ["BEGIN", "SELECT * FROM accounts"], {
  keepOpen: true,
});
const { token } = await cluster.requireSql(node, "db", "INSERT INTO visits VALUES (1)");
const steps = [
  `SELECT zeroblob(${IS_CONTROL ? 1 : 100000})`,
  "INSERT INTO accounts VALUES (1)",
  "SELECT count(*) FROM visits",
].map((sql) => ({ stmt: { sql } }));
const response = await sendRequest(`${node.url}/db/db/v3/cursor`, {
  body: { baton, batch: { steps } },
});
if (response.status !== 200 || response.text.includes('"error"')) throw new Error(response.text);
const entries = response.text
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const visitCount = entries.findLast((entry) => entry.type === "row").row[0].value;
const headerToken = response.headers.get("wakedb-commit-token");
reportVerdict(
  visitCount === "1" && headerToken < token,
  `the cursor read ${visitCount} row of commit ${token}; its header is ${headerToken}`,
);
