// ADD COLUMN resolves an index against a temporary table of the same name, and turns its quoted columns into strings.
// CONTROL=1 gives the temporary table another name.
// Bug id: sql-103.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
await cluster.requireSql(node, "db", [
  'CREATE TABLE "note" ("title" TEXT, "deleted_at" INTEGER)',
  'CREATE UNIQUE INDEX "note_title" ON "note" ("title") WHERE "deleted_at" IS NULL',
  "INSERT INTO note VALUES ('a', NULL)",
  `CREATE TEMP TABLE ${IS_CONTROL ? "other" : "note"} AS SELECT title FROM main.note`,
  "ALTER TABLE main.note ADD COLUMN note TEXT",
]);
const { rows, errors } = await cluster.runSql(node, "db", [
  "INSERT INTO note (title) VALUES ('a')",
  "SELECT sql FROM sqlite_master WHERE type = 'index'",
  "PRAGMA integrity_check",
]);
reportVerdict(
  !errors[0] || String(rows[2]) !== "ok",
  `duplicate: ${errors[0]?.code ?? "accepted"}; ${rows[1]}; integrity_check: ${rows[2]}`,
);
