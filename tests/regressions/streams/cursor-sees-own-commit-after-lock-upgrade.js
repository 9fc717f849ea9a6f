// A deferred transaction moves to the head for its first write. If a cursor carries that write and
// the COMMIT, its later queries read the state before the commit. CONTROL=1 omits the other commit.
// Bug id: sql-40.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE accounts(balance)",
  "CREATE TABLE visits(id)",
  "INSERT INTO accounts VALUES (100)",
]);
const query = "SELECT balance FROM accounts";
const { baton } = await cluster.requireSql(node, "db", ["BEGIN", query], { keepOpen: true });
if (!IS_CONTROL) await cluster.requireSql(node, "db", "INSERT INTO visits VALUES (1)");
const steps = ["UPDATE accounts SET balance = 70", "COMMIT", query].map((sql) => ({
  stmt: { sql },
}));
const response = await sendRequest(`${node.url}/db/db/v3/cursor`, {
  body: { baton, batch: { steps } },
});
if (response.status !== 200 || response.text.includes("error")) throw new Error(response.text);
const entries = response.text
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const cursorBalance = entries.find((entry) => entry.type === "row").row[0].value;
const storedBalance = (await cluster.requireSql(node, "db", query)).rows[0][0][0];
reportVerdict(
  cursorBalance !== storedBalance,
  `after its COMMIT the cursor read balance=${cursorBalance}; the database has ${storedBalance}`,
);
