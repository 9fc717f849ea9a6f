// foreign_key_check searches a stale parent index, and reports a row whose parent exists.
// Bug id: sql-31.
import fs from "node:fs";
import { reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHECKS = {
  first: "PRAGMA foreign_key_check",
  second: "SELECT * FROM pragma_foreign_key_check",
};
const cluster = await ManualCluster.start();
await loadFixture(cluster, "foreign-key-check-ignores-stale-index", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE, manager REFERENCES person(name) DEFAULT 'anna')",
    "INSERT INTO person(name) VALUES ('Bea'), ('Carl'), ('Dora'), ('anna')",
    ...buildSchemaEdit("BINARY", "NOCASE"),
  ]);
  for (const name of Object.keys(CHECKS))
    await cluster.requireAdmin(
      node,
      "POST",
      `/databases/${name}/import`,
      fs.readFileSync(filePath),
    );
});
const node = await cluster.addNode("a", "us");
let violationCount = 0;
for (const [name, sql] of Object.entries(CHECKS))
  violationCount += (await cluster.requireSql(node, name, sql)).rows[0].length;
reportVerdict(violationCount !== 0, `${violationCount} violations`);
