// A WITHOUT ROWID table has keys that this build considers equal. RIGHT JOIN records matched rows by that key,
// and so returns a wrong row. CONTROL=1 uses distinct keys.
// Bug id: sql-53.
import fs from "node:fs";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { buildSchemaEdit, loadFixture, writeSqliteFile } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "right-join-finds-duplicate-key",
  async (node) => {
    const filePath = writeSqliteFile(cluster, "db", [
      "CREATE TABLE person(name TEXT COLLATE BINARY PRIMARY KEY, id) WITHOUT ROWID",
      `INSERT INTO person VALUES ('${IS_CONTROL ? "0" : "A"}', 1), ('a', 2)`,
      "CREATE TABLE post(person_id)",
      "INSERT INTO post VALUES (1)",
      ...buildSchemaEdit("BINARY", "NOCASE"),
    ]);
    await cluster.requireAdmin(node, "POST", "/databases/db/import", fs.readFileSync(filePath));
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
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
