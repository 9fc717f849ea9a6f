// With a staleness header, statements that use only a temporary table lose the open transaction. ADD COLUMN checks
// a STRICT table or a CHECK constraint through pragma_quick_check. CONTROL=1 adds a plain column to a plain table.
// Bug id: client-132.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", ["CREATE TABLE item(a)", "CREATE TABLE event(a)"]);
const headers = { "wakedb-max-staleness-ms": "100" };
const setup = [
  "CREATE TEMP TABLE staged(a)",
  "CREATE TEMP TABLE typed(a INT) STRICT",
  "BEGIN",
  "SELECT * FROM item",
];
const statements = IS_CONTROL
  ? ["ALTER TABLE staged ADD b"]
  : ["ALTER TABLE staged ADD b CHECK (b > 0)", "ALTER TABLE typed ADD b INT"];
const failures = [];
for (const sql of statements) {
  const { baton } = await cluster.requireSql(node, "db", setup, { keepOpen: true, headers });
  await cluster.requireSql(node, "db", "INSERT INTO event VALUES (1)");
  await sleep(300);
  const { status } = await cluster.runSql(node, "db", [sql, "COMMIT"], { baton, headers });
  if (status !== 200) failures.push(`${status} for ${sql}`);
}
reportVerdict(failures.length > 0, `lost transactions: [${failures.join("; ")}]`);
