// 0.2.0 imported a serialized in-memory database, whose change counter is 0, and wrote to it. Its
// header then equals that of a database that was created empty, so its NOCASE index is trusted.
// CONTROL=1 keeps the file's own counter.
// Bug id: known-08.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHANGE_COUNTER_OFFSET = 24;
const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE);
INSERT INTO person VALUES ('Bea'), ('Carl'), ('Dora'), ('anna');
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
const file = fs.readFileSync(filePath);
if (!IS_CONTROL) file.writeUInt32BE(0, CHANGE_COUNTER_OFFSET);
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/people/import", file);
await cluster.requireSql(node, "people", "CREATE TABLE other(x)");
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const { rows } = await cluster.requireSql(
  node,
  "people",
  "SELECT 1 FROM person WHERE name = 'anna'",
);
reportVerdict(rows[0].length !== 1, `found ${rows[0].length} of 1 rows`);
