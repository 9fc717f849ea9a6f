// A database with an index on round() was written by the `sqlite3` command, which is 3.40 on Debian 12. CONTROL=1 runs REINDEX first.
// With PREVIOUS_WAKEDB_WITH_SQLITE_3_40 set to a 0.1.0 that uses that library, it is written by that release and upgraded instead.
// Bug id: ops-09.
import { execFileSync } from "node:child_process";
import path from "node:path";
import { IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const STATEMENTS = [
  "CREATE TABLE items(id INTEGER PRIMARY KEY, price REAL)",
  "CREATE INDEX rounded_price ON items(round(price, 1))",
  "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 1000) INSERT INTO items SELECT i, i / 100.0 FROM r",
];
const previousBinary = process.env.PREVIOUS_WAKEDB_WITH_SQLITE_3_40;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { binary: previousBinary ?? WAKEDB });
if (previousBinary) {
  await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
  await cluster.requireSql(node, "shop", STATEMENTS);
  await cluster.stopNode(node);
  node.binary = WAKEDB;
  await cluster.startNode(node);
} else {
  const filePath = path.join(cluster.directory, "shop.db");
  console.log(
    `writer: SQLite ${execFileSync("sqlite3", [
      filePath,
      `${STATEMENTS.join(";")}; SELECT sqlite_version()`,
    ])
      .toString()
      .trim()}`,
  );
  const result = await cluster.runCli(node, "import", "shop", filePath);
  if (result.exitCode !== 0 && result.stderr.includes("rounded_price"))
    reportVerdict(false, `the import names the index: ${result.stderr}`);
  if (result.exitCode !== 0) throw new Error(result.stderr);
}
if (IS_CONTROL) await cluster.requireSql(node, "shop", "REINDEX");

const verification = await cluster.runCli(node, "verify", "shop");
const { rows } = await cluster.requireSql(node, "shop", [
  "SELECT count(*) FROM items WHERE round(price, 1) = 0.1",
  "SELECT count(*) FROM items NOT INDEXED WHERE round(price, 1) = 0.1",
  "SELECT count(*) FROM items a WHERE id NOT IN (SELECT id FROM items INDEXED BY rounded_price WHERE round(price, 1) = (SELECT round(price, 1) FROM items NOT INDEXED WHERE id = a.id))",
]);
const [indexedCount, scannedCount, missedCount] = rows
  .slice(0, 3)
  .map((result) => Number(result[0][0]));
reportVerdict(
  missedCount > 0,
  `round(price, 1) = 0.1 matches ${indexedCount} rows by index and ${scannedCount} by scan; the index misses ${missedCount} of 1000 rows; verify_exit_code=${verification.exitCode}`,
);
