// The comparison treats 5 and 5.0 as equal in a table with a default in an untyped column, so import accepts an
// index with the other type. CONTROL=1 omits the default.
// Bug id: sql-47.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const filePath = path.join(cluster.directory, "items.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE item(price ${IS_CONTROL ? "" : "DEFAULT 0"});
CREATE INDEX item_price ON item(coalesce(price, 5));
INSERT INTO item VALUES (NULL);
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, '5', '5.0');`,
});
const { status } = await cluster.sendAdmin(
  node,
  "POST",
  "/databases/db/import",
  fs.readFileSync(filePath),
);
const { rows } = await cluster.runSql(
  node,
  "db",
  "SELECT coalesce(price, 5.0) / 2 FROM item INDEXED BY item_price",
);
reportVerdict(
  status !== 400 && String(rows[0]) !== "2.5",
  `import: ${status}; result: ${rows[0]}; expected 2.5`,
);
