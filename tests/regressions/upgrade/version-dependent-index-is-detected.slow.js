// A file of the `sqlite3` command (3.40 on Debian 12) was imported by 0.2.0. Its partial index compares
// text with a floating-point number, which no function formats, so it does not count as stale.
// CONTROL=1 writes the conversion as CAST.
// Bug id: sql-29.
import { execFileSync } from "node:child_process";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const condition = `label <> ${IS_CONTROL ? "CAST(cents / 3.0 AS TEXT)" : "cents / 3.0"}`;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
const filePath = path.join(cluster.directory, "shop.db");
execFileSync("sqlite3", [
  filePath,
  `CREATE TABLE items(shop, cents INTEGER, label TEXT);
   CREATE INDEX mislabeled ON items(shop) WHERE ${condition};
   INSERT INTO items VALUES (1, 1, 1 / 3.0)`,
]);
const { exitCode, stderr } = await cluster.runCli(node, "import", "db", filePath);
if (exitCode !== 0) throw new Error(stderr);
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const { rows } = await cluster.requireSql(node, "db", [
  `SELECT count(*) FROM items WHERE shop = 1 AND ${condition}`,
  `SELECT count(*) FROM items NOT INDEXED WHERE shop = 1 AND ${condition}`,
]);
const [indexedCount, scannedCount] = rows.flat(2);
reportVerdict(indexedCount !== scannedCount, `index ${indexedCount} rows, scan ${scannedCount}`);
