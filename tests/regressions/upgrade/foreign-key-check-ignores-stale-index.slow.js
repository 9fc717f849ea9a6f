// foreign_key_check searches a stale parent index, and reports a row whose parent exists.
// Bug id: sql-31.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHECKS = {
  first: "PRAGMA foreign_key_check",
  second: "SELECT * FROM pragma_foreign_key_check",
};
const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE, manager REFERENCES person(name) DEFAULT 'anna');
INSERT INTO person(name) VALUES ('Bea'), ('Carl'), ('Dora'), ('anna');
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
for (const name of Object.keys(CHECKS))
  await cluster.requireAdmin(node, "POST", `/databases/${name}/import`, fs.readFileSync(filePath));
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
let violationCount = 0;
for (const [name, sql] of Object.entries(CHECKS))
  violationCount += (await cluster.requireSql(node, name, sql)).rows[0].length;
reportVerdict(violationCount !== 0, `${violationCount} violations`);
