// Purges a database and then its fork or undeleted successor, and searches the bucket for their rows.
// CONTROL=1 purges them in the opposite order.
// Bug id: backup-02.
import { randomBytes } from "node:crypto";
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import {
  createMarkedDatabase,
  findObjectsWithMarker,
  requireAdmin,
} from "../support/backup_store.js";

const cluster = await startCluster();
const [node] = cluster.nodes;
const remainingKeys = [];
async function recordRemainingObjects(scenario, marker, name) {
  const repeated = await sendAdmin(node, "POST", `/databases/${name}/purge`, {});
  const keys = (await findObjectsWithMarker(cluster, marker)).map((object) => object.key);
  console.log(
    `${scenario}: objects with the rows: ${JSON.stringify(keys)}; another purge: ${repeated.status} ${repeated.text}`,
  );
  remainingKeys.push(...keys);
}

let marker = await createMarkedDatabase(cluster, "shop", randomBytes(24));
await requireAdmin(node, "PUT", "/databases/staging", { fork_from: { database: "shop" } });
for (const name of IS_CONTROL ? ["staging", "shop"] : ["shop", "staging"])
  await requireAdmin(node, "DELETE", `/databases/${name}?purge=true`);
await recordRemainingObjects("fork", marker, "shop");

marker = await createMarkedDatabase(cluster, "blog", randomBytes(24));
await requireAdmin(node, "DELETE", "/databases/blog");
await requireAdmin(node, "POST", "/databases/blog/undelete", {});
if (!IS_CONTROL) await requireAdmin(node, "POST", "/databases/blog/purge", {});
await requireAdmin(node, "DELETE", "/databases/blog?purge=true");
await recordRemainingObjects("undelete", marker, "blog");

reportVerdict(
  remainingKeys.length > 0,
  `${remainingKeys.length} objects hold rows after every database was purged`,
);
