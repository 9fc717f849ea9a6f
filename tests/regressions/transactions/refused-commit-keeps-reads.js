// A COMMIT above max_sql_bytes left a concurrent transaction open without its recorded reads, so a later write
// overwrote another commit. CONTROL=1 omits that COMMIT.
// Bug id: transaction-07.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MAX_SQL_BYTES = 65536;
const cluster = await ManualCluster.start({
  settings: { max_sql_bytes: MAX_SQL_BYTES, idle_transaction_timeout: "1m" },
});
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE counter AS SELECT 0 AS value");

let { baton } = await cluster.requireSql(
  node,
  "shop",
  ["BEGIN CONCURRENT", "SELECT value FROM counter"],
  { keepOpen: true },
);
await cluster.requireSql(node, "shop", "UPDATE counter SET value = 100");
let isInTransaction = true;
if (!IS_CONTROL) {
  const statements = [
    `COMMIT /*${" ".repeat(MAX_SQL_BYTES)}*/`,
    "SELECT 2",
    { type: "get_autocommit" },
  ];
  const response = await cluster.runSql(node, "shop", statements, { baton, keepOpen: true });
  if (!response.errors[0]) throw new Error(`the COMMIT was not refused: ${response.text}`);
  baton = response.baton;
  isInTransaction = !response.json.results[2].response.is_autocommit;
}
if (isInTransaction)
  await cluster.runSql(node, "shop", ["UPDATE counter SET value = 1", "COMMIT"], { baton });

const { rows } = await cluster.requireSql(node, "shop", "SELECT value FROM counter");
reportVerdict(rows[0][0][0] !== "100", `the counter is ${rows[0][0][0]}, expected 100`);
