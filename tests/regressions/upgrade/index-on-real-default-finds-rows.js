// 0.2.0 indexes the integer default of an added REAL column without rounding it. After the upgrade the row has the
// rounded value, and the index is not stale, so writes fail. CONTROL=1 uses a default below 2^53.
// Bug id: sql-104.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "index-on-real-default-finds-rows",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "CREATE TABLE token (id INTEGER PRIMARY KEY)",
      "INSERT INTO token VALUES (1), (2), (3)",
      `ALTER TABLE token ADD expires_at REAL DEFAULT ${IS_CONTROL ? "2147483647" : "9223372036854775807"}`,
      "CREATE INDEX token_expiry ON token (expires_at)",
      "DELETE FROM token WHERE id = 3",
    ]);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const { rows, errors } = await cluster.runSql(node, "db", [
  "DELETE FROM token WHERE id = 1",
  "UPDATE token SET expires_at = 5 WHERE id = 2",
  "PRAGMA integrity_check",
]);
reportVerdict(
  errors.some(Boolean) || String(rows[2]) !== "ok",
  `DELETE: ${errors[0]?.code ?? "ok"}; UPDATE: ${errors[1]?.code ?? "ok"}; integrity_check: ${rows[2]}`,
);
