// ADD COLUMN turns a double-quoted string in an indexed virtual column into a column reference, so the index no longer
// matches its table. The export succeeds, but cannot be imported. CONTROL=1 adds a column with another name.
// Bug id: ops-51.
import assert from "node:assert/strict";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  'CREATE TABLE account (status TEXT, is_active AS (status = "active"))',
  "CREATE INDEX active_account ON account (is_active)",
  "INSERT INTO account VALUES ('active')",
]);
const { status, errors } = await cluster.runSql(
  node,
  "shop",
  `ALTER TABLE account ADD COLUMN ${IS_CONTROL ? "note" : "active"}`,
);
assert.equal(status, 200);
if (IS_CONTROL) assert.ifError(errors[0]);
else assert.match(errors[0]?.message ?? "", /cannot name a column "active"/);
const verification = await cluster.sendAdmin(node, "POST", "/databases/shop/verify");
const exportPath = path.join(cluster.directory, "shop.db");
const backup = await cluster.runCli(node, "export", "shop", exportPath);
if (backup.exitCode !== 0) throw new Error(`the export failed: ${backup.stderr}`);
const recovery = await cluster.runCli(node, "import", "copy", exportPath);
reportVerdict(
  verification.status !== 200 || recovery.exitCode !== 0,
  `verify got ${verification.status}, and the import exit code ${recovery.exitCode} ${recovery.stderr.split("\n")[0]}`,
);
