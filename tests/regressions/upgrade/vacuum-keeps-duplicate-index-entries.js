// A unique index has duplicate keys after its rebuild. VACUUM merges their entries, and after the deletion of one
// duplicate, UNIQUE accepts a new one. CONTROL=1 omits VACUUM.
// Bug id: sql-55.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(cluster, "vacuum-keeps-duplicate-index-entries", async (node) => {
  const filePath = writeSqliteFile(cluster, "db", [
    "CREATE TABLE person(name TEXT COLLATE BINARY NOT NULL UNIQUE, team, id, PRIMARY KEY(team, id)) WITHOUT ROWID",
    "INSERT INTO person VALUES ('a', 5, 2), ('A', 5, 3)",
    ...buildSchemaEdit("BINARY", "NOCASE"),
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
});
const node = await cluster.addNode("a", "us");
if (!IS_CONTROL) await cluster.runSql(node, "db", "VACUUM");
await cluster.requireSql(node, "db", "DELETE FROM person WHERE id = 3");
const { errors } = await cluster.runSql(node, "db", "INSERT INTO person VALUES ('a', 7, 7)");
reportVerdict(!errors[0], `duplicate: ${errors[0]?.code ?? "accepted"}`);
