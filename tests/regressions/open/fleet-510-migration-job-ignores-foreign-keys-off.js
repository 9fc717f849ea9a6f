// A migrate job accepts `PRAGMA foreign_keys = OFF`, ignores it, deletes child rows by cascade, and reports success.
// CONTROL=1 applies the same file with `wakedb shell --migration`.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";

import { waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const MIGRATION = `PRAGMA foreign_keys = OFF;
REPLACE INTO plan VALUES (1, 'Basic'), (2, 'Professional');
PRAGMA foreign_keys = ON;
`;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE plan (id INTEGER PRIMARY KEY, name)",
  "CREATE TABLE subscription (id INTEGER PRIMARY KEY, plan_id REFERENCES plan ON DELETE CASCADE)",
  "INSERT INTO plan VALUES (1, 'Basic'), (2, 'Pro')",
  "INSERT INTO subscription SELECT value, 1 + value % 2 FROM generate_series(1, 100)",
]);

const filePath = path.join(cluster.directory, "rename-plans.sql");
fs.writeFileSync(filePath, MIGRATION);
const args = IS_CONTROL
  ? ["shell", "shop", "--migration"]
  : ["job", "migrate", "rename-plans", filePath, "--prefix", "shop"];
const { status, stderr } = spawnSync(WAKEDB, [...args, "--url", node.url], {
  input: MIGRATION,
  encoding: "utf8",
});
const [[[rowCount]]] = (await cluster.requireSql(node, "shop", "SELECT count(*) FROM subscription"))
  .rows;
reportVerdict(
  rowCount !== "100",
  `wakedb ${args[0]} exited with ${status} (stderr ${JSON.stringify(stderr)}), and ${rowCount} of 100 subscriptions remain`,
);
