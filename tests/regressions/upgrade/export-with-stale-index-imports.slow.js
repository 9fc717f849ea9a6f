// 0.2.0 imported an index whose writer had another round(), and nothing has rebuilt it. The export is a backup, so
// its import must succeed, and give right answers.
// Bug id: ops-29.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "shop.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE item (price REAL);
INSERT INTO item VALUES (0.6);
CREATE INDEX rounded_price ON item (abs(price));
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'abs', 'round');`,
});
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/shop/import", fs.readFileSync(filePath));
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const exportPath = path.join(cluster.directory, "export.db");
await cluster.runCli(node, "export", "shop", exportPath);
const { stderr } = await cluster.runCli(node, "import", "copy", exportPath);
const { rows } = await cluster.runSql(node, "copy", "SELECT 1 FROM item WHERE round(price) = 1");
reportVerdict(rows[0]?.length !== 1, `found ${rows[0]?.length} of 1 rows; import: ${stderr}`);
