// A unique index has duplicate keys after its rebuild. VACUUM merges their entries, and after the deletion of one
// duplicate, UNIQUE accepts a new one. CONTROL=1 omits VACUUM.
// Bug id: sql-55.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person(name TEXT COLLATE BINARY NOT NULL UNIQUE, team, id, PRIMARY KEY(team, id)) WITHOUT ROWID;
INSERT INTO person VALUES ('a', 5, 2), ('A', 5, 3);
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
if (!IS_CONTROL) await cluster.runSql(node, "db", "VACUUM");
await cluster.requireSql(node, "db", "DELETE FROM person WHERE id = 3");
const { errors } = await cluster.runSql(node, "db", "INSERT INTO person VALUES ('a', 7, 7)");
reportVerdict(!errors[0], `duplicate: ${errors[0]?.code ?? "accepted"}`);
