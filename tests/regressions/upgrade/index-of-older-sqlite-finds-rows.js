// A database with an index on round() was written by the `sqlite3` command, which is 3.40 on Debian 12. CONTROL=1 runs REINDEX first.
// Another was written by release 0.1.0 with that library (LD_PRELOAD), and upgraded.
// Bug id: ops-09.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const STATEMENTS = [
  "CREATE TABLE items(id INTEGER PRIMARY KEY, price REAL)",
  "CREATE INDEX rounded_price ON items(round(price, 1))",
  "WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 1000) INSERT INTO items SELECT i, i / 100.0 FROM r",
];
const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "index-of-older-sqlite-finds-rows",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/upgraded", {});
    const { rows } = await cluster.requireSql(node, "upgraded", [
      "SELECT sqlite_version()",
      ...STATEMENTS,
    ]);
    if (!rows[0][0][0].startsWith("3.40.")) throw new Error(`the node has SQLite ${rows[0]}`);
  },
  { release: "0.1.0" },
);
const node = await cluster.addNode("a", "us");
const result = await cluster.runCli(
  node,
  "import",
  "imported",
  writeSqliteFile(cluster, "imported", STATEMENTS),
);
// The import may also name the index.
if (result.exitCode !== 0 && !result.stderr.includes("rounded_price"))
  throw new Error(result.stderr);

const missedCounts = [];
for (const name of result.exitCode === 0 ? ["upgraded", "imported"] : ["upgraded"]) {
  if (IS_CONTROL) await cluster.requireSql(node, name, "REINDEX");
  const { rows } = await cluster.requireSql(
    node,
    name,
    "SELECT count(*) FROM items a WHERE id NOT IN (SELECT id FROM items INDEXED BY rounded_price WHERE round(price, 1) = (SELECT round(price, 1) FROM items NOT INDEXED WHERE id = a.id))",
  );
  missedCounts.push(Number(rows[0][0][0]));
}
reportVerdict(
  missedCounts.some((count) => count > 0),
  `the index misses ${missedCounts} of 1000 rows`,
);
