// Kills the node that serves a DELETE just after the tombstone is stored, and lists the databases through
// another node. CONTROL=1 kills it after the response.
// Bug id: backup-11.
import {
  IS_CONTROL,
  reportVerdict,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { requireAdmin, requireSql } from "../support/backup_store.js";

// The round trip between the regions separates the tombstone from the next step.
const cluster = await startCluster({ regions: "us,eu", nodesPerRegion: 2, rttMs: 200 });
const [killedNode, otherNode] = cluster.nodes;
await requireAdmin(otherNode, "PUT", "/databases/shop", {});
await requireSql(otherNode, "shop", "CREATE TABLE orders (name)");
await requireAdmin(otherNode, "POST", "/databases/shop/sleep", {});
await sleep(2000);
const countManifestPuts = async () =>
  (await sendRequest(`${cluster.store.url}/_stats`)).json.kinds.manifests.put_count;
const initialCount = await countManifestPuts();
const deletion = sendAdmin(killedNode, "DELETE", "/databases/shop");
if (IS_CONTROL) await deletion;
await waitUntil(
  async () => (await countManifestPuts()) > initialCount,
  30000,
  "the tombstone is written",
);
await sleep(20);
process.kill(killedNode.pid, "SIGKILL");
console.log(
  `DELETE: status ${(await deletion).status}; repeated: status ${(await sendAdmin(otherNode, "DELETE", "/databases/shop")).status}`,
);
await sleep(5000);
const listNames = async (adminPath) =>
  (await requireAdmin(otherNode, "GET", adminPath)).databases.map((database) => database.name);
const [liveNames, deletedNames] = [
  await listNames("/databases"),
  await listNames("/deleted-databases"),
];
console.log(
  `listed by its name: ${JSON.stringify(await listNames("/deleted-databases?name=shop"))}`,
);
reportVerdict(
  liveNames.length + deletedNames.length === 0,
  `live: ${JSON.stringify(liveNames)}; deleted: ${JSON.stringify(deletedNames)}`,
);
