// An index is created on quoted columns before they are added. ADD COLUMN would corrupt it, and must be refused
// exactly for the table that has a row. CONTROL=1 creates the indexes last.
// Bug id: sql-105.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const indexStatements = ['CREATE INDEX i ON t ("b")', 'CREATE INDEX j ON u ("b", "c")'];
const alterStatements = ["ALTER TABLE t ADD b", "ALTER TABLE u ADD b", "ALTER TABLE u ADD c"];
const { rows, errors } = await cluster.runSql(node, "db", [
  "CREATE TABLE t AS SELECT 1 AS a",
  "CREATE TABLE u (a)",
  ...(IS_CONTROL
    ? [...alterStatements, ...indexStatements]
    : [...indexStatements, ...alterStatements]),
  "PRAGMA integrity_check",
]);
const [refusal] = IS_CONTROL ? [] : errors.splice(4, 1);
reportVerdict(
  (!IS_CONTROL && !refusal?.message.includes("index i uses")) ||
    errors.some(Boolean) ||
    String(rows[7]) !== "ok",
  `refused: ${Boolean(refusal)}; other error: ${errors.find(Boolean)?.message ?? "none"}; integrity_check: ${rows[7]}`,
);
