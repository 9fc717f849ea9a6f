// 0.2.0 updates a row and leaves its old index entry (sql-91). After the upgrade, `verify` succeeds, but every UPDATE
// of that row fails with SQLITE_CORRUPT. CONTROL=1 omits the UPDATE on 0.2.0.
// Bug id: sql-150.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const UPDATE = "UPDATE post SET view_count = view_count + 1 WHERE id = 1";
const cluster = await ManualCluster.start();
await loadFixture(
  cluster,
  "update-survives-old-stored-entry",
  async (node) => {
    await cluster.requireAdmin(node, "PUT", "/databases/db", {});
    await cluster.requireSql(node, "db", [
      "CREATE TABLE post(id INTEGER PRIMARY KEY, tags, view_count, document AS (json_object('tags', tags)) STORED)",
      "CREATE INDEX post_document ON post(document)",
      "INSERT INTO post VALUES (1, json_array('news'), 0)",
      ...(IS_CONTROL ? [] : [UPDATE, UPDATE]),
    ]);
  },
  { usesCurrentRelease: IS_CONTROL },
);
const node = await cluster.addNode("a", "us");
const verification = await cluster.sendAdmin(node, "POST", "/databases/db/verify");
const { status, errors, text } = await cluster.runSql(node, "db", UPDATE);
if (status !== 200) throw new Error(`the UPDATE got ${status}: ${text}`);
const { rows } = await cluster.requireSql(node, "db", "PRAGMA integrity_check");
reportVerdict(
  Boolean(errors[0]) || String(rows[0]) !== "ok",
  `verify: ${verification.status}; UPDATE: ${errors[0]?.code ?? "ok"}; integrity_check: ${rows[0]}`,
);
