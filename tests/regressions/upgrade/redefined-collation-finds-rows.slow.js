// 0.2.0 imported a file whose writer had redefined NOCASE. After the upgrade, lookups must find
// every row. The index is built with BINARY and then relabelled.
// Bug id: known-08.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { PREVIOUS_WAKEDB, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const NAMES = ["Bea", "Carl", "Dora", "anna"];
const cluster = await ManualCluster.start();
const filePath = path.join(cluster.directory, "people.db");
execFileSync("sqlite3", [filePath], {
  input: `.dbconfig defensive off
CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE);
INSERT INTO person VALUES ${NAMES.map((name) => `('${name}')`)};
PRAGMA writable_schema = ON;
UPDATE sqlite_schema SET sql = replace(sql, 'BINARY', 'NOCASE');`,
});
const node = await cluster.addNode("a", "us", { binary: PREVIOUS_WAKEDB });
await cluster.requireAdmin(node, "POST", "/databases/people/import", fs.readFileSync(filePath));
await cluster.requireSql(node, "people", "CREATE TABLE other(x)");
await cluster.stopNode(node);
await cluster.startNode(Object.assign(node, { binary: WAKEDB }));
const { rows } = await cluster.requireSql(
  node,
  "people",
  NAMES.map((name) => `SELECT name FROM person WHERE name = '${name}'`),
);
const foundNames = rows.flat(2).filter(Boolean);
reportVerdict(foundNames.length !== NAMES.length, `found ${foundNames} of ${NAMES}`);
