// 0.2.0 imported a file whose writer had redefined NOCASE. After the upgrade, lookups must find
// every row. The index is built with BINARY and then relabelled.
// Bug id: known-08.
import fs from "node:fs";
import { reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const NAMES = ["Bea", "Carl", "Dora", "anna"];
const cluster = await ManualCluster.start();
await loadFixture(cluster, "redefined-collation-finds-rows", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE)",
    `INSERT INTO person VALUES ${NAMES.map((name) => `('${name}')`)}`,
    ...buildSchemaEdit("BINARY", "NOCASE"),
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/people/import", fs.readFileSync(filePath));
  await cluster.requireSql(node, "people", "CREATE TABLE other(x)");
});
const node = await cluster.addNode("a", "us");
const { rows } = await cluster.requireSql(
  node,
  "people",
  NAMES.map((name) => `SELECT name FROM person WHERE name = '${name}'`),
);
const foundNames = rows.flat(2).filter(Boolean);
reportVerdict(foundNames.length !== NAMES.length, `found ${foundNames} of ${NAMES}`);
