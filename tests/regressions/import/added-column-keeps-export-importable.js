// Unless it is refused, the ADD COLUMN leaves a database whose export succeeds, but cannot be imported.
// CONTROL=1 omits the last statement of each case.
// Bug id: ops-51.
import assert from "node:assert/strict";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CASES = {
  "double-quoted-string": [
    "CREATE TABLE account (status TEXT)",
    'CREATE INDEX active_account ON account (status) WHERE status = "active"',
    "INSERT INTO account VALUES ('active')",
    "ALTER TABLE account ADD COLUMN active",
  ],
};
const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
const failures = [];
for (const [name, statements] of Object.entries(CASES)) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, statements.slice(0, -1));
  if (!IS_CONTROL) {
    const { errors } = await cluster.runSql(node, name, statements.at(-1));
    assert.match(errors[0]?.message ?? "", /cannot name a column "active"/);
  }
  const exportPath = path.join(cluster.directory, `${name}.db`);
  const backup = await cluster.runCli(node, "export", name, exportPath);
  if (backup.exitCode !== 0) throw new Error(`export of ${name}: ${backup.stderr}`);
  const recovery = await cluster.runCli(node, "import", `${name}-copy`, exportPath);
  if (recovery.exitCode !== 0) failures.push(`${name}: ${recovery.stderr.slice(0, 110)}`);
}
reportVerdict(failures.length > 0, `${failures.length} imports failed. ${failures.join("; ")}`);
