// After the upgrade, foreign_key_check of a valid database fails instead of waiting for the index check, if its
// request also has a session PRAGMA or a later write. No transaction is open. CONTROL=1 sends it alone.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { loadFixture } from "../support/old_data.js";
import { ManualCluster } from "../support/ops_cluster.js";

const CHECK = "PRAGMA foreign_key_check";
const REQUESTS = {
  pragma: ["PRAGMA foreign_keys = ON", CHECK],
  write: [CHECK, "INSERT INTO person VALUES ('b')"],
};
const cluster = await ManualCluster.start();
await loadFixture(cluster, "foreign-key-check-fails-after-session-pragma", async (node) => {
  for (const name of Object.keys(REQUESTS)) {
    await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
    await cluster.requireSql(node, name, [
      "CREATE TABLE person(email TEXT COLLATE NOCASE UNIQUE)",
      "CREATE TABLE post(email REFERENCES person(email))",
      "INSERT INTO person VALUES ('a')",
      "INSERT INTO post VALUES ('a')",
    ]);
  }
});
const node = await cluster.addNode("a", "us");
const failures = [];
for (const [name, statements] of Object.entries(REQUESTS)) {
  const { status, errors } = await cluster.runSql(node, name, IS_CONTROL ? CHECK : statements);
  const error = errors.find(Boolean);
  if (status !== 200 || error) failures.push(`${name}: ${status} ${error?.message}`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "no error");
