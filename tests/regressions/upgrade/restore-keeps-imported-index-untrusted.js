// 0.2.0 imported a file with a redefined NOCASE. This version rebuilds the index, and a restore to the
// import then makes the change counter equal the LSN, so the stale index is trusted from then on.
// CONTROL=1 commits once more before the restore.
// Bug id: sql-36.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHANGE_COUNTER_OFFSET = 24;
const cluster = await ManualCluster.start();
const { token, changeCounter } = await loadFixture(
  cluster,
  "restore-keeps-imported-index-untrusted",
  async (node) => {
    const filePath = writeSqliteFile(cluster, "db", [
      "CREATE TABLE person (name TEXT COLLATE BINARY UNIQUE)",
      "INSERT INTO person VALUES ('Bea'), ('Carl'), ('Dora'), ('anna')",
      ...buildSchemaEdit("BINARY", "NOCASE"),
    ]);
    const file = fs.readFileSync(filePath);
    await cluster.requireAdmin(node, "POST", "/databases/people/import", file);
    const { token } = await cluster.requireSql(node, "people", "SELECT count(*) FROM person");
    return { token, changeCounter: file.readUInt32BE(CHANGE_COUNTER_OFFSET) };
  },
);
const node = await cluster.addNode("a", "us");

// With the rebuild and the restore, the LSN reaches the file's counter.
const writeCount = changeCounter - 2 + (IS_CONTROL ? 1 : 0);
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
