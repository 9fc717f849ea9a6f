// 0.2.0 imported a file with a redefined NOCASE. This version rebuilds the index, and a restore to the
// import then makes the change counter equal the LSN, so the stale index is trusted from then on.
// CONTROL=1 commits once more before the restore.
// Bug id: sql-36.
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
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/people/import", file);
const { token } = await cluster.requireSql(node, "people", "SELECT count(*) FROM person");
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));

// With the rebuild and the restore, the LSN reaches the file's counter.
const writeCount = file.readUInt32BE(CHANGE_COUNTER_OFFSET) - 2 + (IS_CONTROL ? 1 : 0);
for (let index = 0; index < writeCount; index++)
  await cluster.requireSql(node, "people", `INSERT INTO person VALUES ('x${index}')`);
await cluster.requireAdmin(node, "POST", "/databases/people/restore", { token });
const { rows, errors } = await cluster.runSql(node, "people", [
  "SELECT 1 FROM person WHERE name = 'anna'",
  "INSERT INTO person VALUES ('anna')",
]);
reportVerdict(
  rows[0].length !== 1 || !errors[1],
  `restore after ${writeCount} writes: found ${rows[0].length} of 1 rows; duplicate: ${errors[1]?.code ?? "accepted"}`,
);
