// A file of the `sqlite3` command (3.40 on Debian 12) was imported by 0.2.0. Its partial index compares
// text with a floating-point number, which no function formats, so it does not count as stale.
// Bug id: sql-29.
import { reportVerdict } from "../support/harness.js";
import { loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const condition = "label <> cents / 3.0";
const cluster = await ManualCluster.start();
await loadFixture(cluster, "version-dependent-index-is-detected", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE items(shop, cents INTEGER, label TEXT)",
    `CREATE INDEX mislabeled ON items(shop) WHERE ${condition}`,
    "INSERT INTO items VALUES (1, 1, 1 / 3.0)",
  ]);
  const { exitCode, stderr } = await cluster.runCli(node, "import", "db", filePath);
  if (exitCode !== 0) throw new Error(stderr);
});
const node = await cluster.addNode("a", "us");
const { rows } = await cluster.requireSql(node, "db", [
  `SELECT count(*) FROM items WHERE shop = 1 AND ${condition}`,
  `SELECT count(*) FROM items NOT INDEXED WHERE shop = 1 AND ${condition}`,
]);
const [indexedCount, scannedCount] = rows.flat(2);
reportVerdict(indexedCount !== scannedCount, `index ${indexedCount} rows, scan ${scannedCount}`);
