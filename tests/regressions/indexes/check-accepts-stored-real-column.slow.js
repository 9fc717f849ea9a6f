// A new database has an expression index on a STORED generated REAL column. verify reports corruption, and import
// refuses the database's own export. CONTROL=1 uses a total that is no whole number.
// Bug id: sql-61.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  "CREATE TABLE item(price REAL, quantity INTEGER, total REAL AS (price * quantity) STORED)",
  "CREATE INDEX item_total ON item(coalesce(total, 0))",
  `INSERT INTO item VALUES (2.5, ${IS_CONTROL ? 3 : 2})`,
]);
const verified = await cluster.sendAdmin(node, "POST", "/databases/db/verify", {});
const file = Buffer.from(
  await (await fetch(`${node.url}/admin/v1/databases/db/export`)).arrayBuffer(),
);
const filePath = path.join(cluster.directory, "export.db");
fs.writeFileSync(filePath, file);
const integrity = `${execFileSync("sqlite3", [filePath, "PRAGMA integrity_check"])}`.trim();
const imported = await cluster.sendAdmin(node, "POST", "/databases/copy/import", file);
reportVerdict(
  verified.status !== 200 || imported.status !== 201,
  `integrity_check: ${integrity}; import: ${imported.status}; verify: ${verified.status} ${verified.text.slice(0, 200)}`,
);
