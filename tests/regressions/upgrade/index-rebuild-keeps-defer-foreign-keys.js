// The index rebuild of the first write after an upgrade clears defer_foreign_keys.
// CONTROL=1 creates the database with this release.
// Bug id: sql-16.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { runRequests } from "../support/sql_requests.js";

const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "index-rebuild-keeps-defer-foreign-keys",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
    await cluster.requireSql(node, "shop", [
      "CREATE TABLE parent(id INTEGER PRIMARY KEY, email)",
      "CREATE INDEX parent_email ON parent(lower(email))",
      "CREATE TABLE child(id REFERENCES parent)",
    ]);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const { errors } = await runRequests(node, "shop", [
  "PRAGMA defer_foreign_keys = ON",
  "BEGIN IMMEDIATE",
  "INSERT INTO child VALUES (1)",
  "INSERT INTO parent VALUES (1, 'a')",
  "COMMIT",
]);
reportVerdict(errors.some(Boolean), `errors: ${JSON.stringify(errors)}`);
