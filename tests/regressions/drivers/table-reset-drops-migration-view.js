// Payload's `migrate:fresh` drops every table, and no view. A view wakedb_migrations without its
// table would fail every later ALTER TABLE RENAME. CONTROL=1 runs no job before the reset.
// Bug id: migration-601.
import { formatJob, waitForJob, waitForMembership } from "../support/fleet_support.js";
import { IS_CONTROL, reportVerdict, requirePackage } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await waitForMembership(cluster);
await cluster.requireAdmin(node, "PUT", "/databases/site", {});
async function runJob(name, sql) {
  const body = { kind: "migrate", selector: { prefix: "site" }, migration: { name, sql } };
  return waitForJob(cluster, node, (await cluster.requireAdmin(node, "POST", "/jobs", body)).id);
}
if (!IS_CONTROL) await runJob("create", "CREATE TABLE posts (title)");

const client = requirePackage("@libsql/client").createClient({ url: `${node.url}/db/site/` });
const { rows } = await client.execute(
  "SELECT name FROM sqlite_master WHERE type = 'table' AND name NOT LIKE 'sqlite_%'",
);
const drops = rows.map(({ name }) => `DROP TABLE IF EXISTS ${name};`).join("");
await client.executeMultiple(`PRAGMA foreign_keys = OFF; ${drops} CREATE TABLE posts (title);`);
const errorMessage = await client.execute("ALTER TABLE posts RENAME title TO heading").then(
  () => "",
  (error) => error.message,
);
const job = await runJob("rename", "ALTER TABLE posts RENAME TO articles");
reportVerdict(
  errorMessage !== "" || job.state !== "succeeded",
  `client: ${errorMessage || "no error"}; job: ${formatJob(job)}`,
);
