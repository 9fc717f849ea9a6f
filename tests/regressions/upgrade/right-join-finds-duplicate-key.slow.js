// A WITHOUT ROWID table has keys that this build considers equal. RIGHT JOIN records matched rows by that key,
// and so returns a wrong row. CONTROL=1 uses distinct keys.
// Bug id: sql-53.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person(name TEXT COLLATE BINARY PRIMARY KEY, id) WITHOUT ROWID;
INSERT INTO person VALUES ('${IS_CONTROL ? "B" : "A"}', 1), ('a', 2);
CREATE TABLE post(person_id);
INSERT INTO post VALUES (1);
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
await cluster.requireSql(node, "db", ["BEGIN IMMEDIATE", "COMMIT"]);
const { rows, errors } = await cluster.runSql(
  node,
  "db",
  "SELECT id FROM post RIGHT JOIN person ON person_id = id",
);
reportVerdict(
  !errors[0] && `${rows[0].sort()}` !== "1,2",
  errors[0]?.message ?? `ids: ${rows[0]}; expected 1,2`,
);
