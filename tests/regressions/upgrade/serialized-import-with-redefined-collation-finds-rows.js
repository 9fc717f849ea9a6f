// 0.2.0 imported a serialized in-memory database, whose change counter is 0, and wrote to it. Its
// header then equals that of a database that was created empty, so its NOCASE index is trusted.
// Bug id: known-08.
import fs from "node:fs";
import { reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHANGE_COUNTER_OFFSET = 24;
const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "serialized-import-with-redefined-collation-finds-rows",
  async (node) => {
    const filePath = writeSqliteFile(cluster, "db", [
      "CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE)",
      "INSERT INTO person VALUES ('Bea'), ('Carl'), ('Dora'), ('anna')",
      ...buildSchemaEdit("BINARY", "NOCASE"),
    ]);
    const file = fs.readFileSync(filePath);
    file.writeUInt32BE(0, CHANGE_COUNTER_OFFSET);
    await cluster.requireAdmin(node, "POST", "/databases/people/import", file);
    await cluster.requireSql(node, "people", "CREATE TABLE other(x)");
  },
);
const node = await cluster.addNode("a", "us");
const { rows } = await cluster.requireSql(
  node,
  "people",
  "SELECT 1 FROM person WHERE name = 'anna'",
);
reportVerdict(rows[0].length !== 1, `found ${rows[0].length} of 1 rows`);
