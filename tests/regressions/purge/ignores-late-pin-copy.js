// The first PUT of a fork's pin copy arrives after the purges of that fork and its source.
// The purge of the last fork then keeps the source's rows. CONTROL=1 drops that PUT.
// Bug id: ops-133.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import {
  createItemDatabase,
  delayFirstPuts,
  INSERT_MARKED_ROW,
  listMarkedKeys,
} from "../support/purge_support.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await createItemDatabase(cluster, node, "source");
await cluster.requireSql(node, "source", INSERT_MARKED_ROW);
await cluster.requireAdmin(node, "PUT", "/databases/last", { fork_from: { database: "source" } });
const delayed = delayFirstPuts(cluster, node, (request) => /\/pins\/.*-copy/.test(request.url));
await cluster.requireAdmin(node, "PUT", "/databases/first", { fork_from: { database: "source" } });
for (const name of ["source", "first"])
  await cluster.requireAdmin(node, "DELETE", `/databases/${name}?purge=true`);
if (!IS_CONTROL) await delayed.deliverPuts();
await cluster.requireAdmin(node, "DELETE", "/databases/last?purge=true");
const keys = await listMarkedKeys(cluster);
const repeated = await cluster.sendAdmin(node, "POST", "/databases/source/purge", {});
reportVerdict(
  keys.length > 0,
  `keys with the row after all purges: [${keys}]; a second purge of the source got ${repeated.status} and left ${(await listMarkedKeys(cluster)).length}`,
);
