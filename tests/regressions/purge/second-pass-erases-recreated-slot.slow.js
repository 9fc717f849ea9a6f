// The network delays the PUTs with which a purge rewrites log slots. They reach MinIO after a trim, and store the rows
// of another database whose own purge has returned. They must be gone when that purge is no longer pending.
// CONTROL=1 delivers them before that second purge.
// Bug id: ops-37.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { createMinioCluster, sendSignedRequest, startMinio } from "../support/minio_server.js";
import {
  createItemDatabase,
  delayFirstPuts,
  INSERT_MARKED_ROW,
  MARKER,
  waitForPurge,
} from "../support/purge_support.js";

await startMinio();
const cluster = createMinioCluster({
  trim_interval: "500ms",
  segment_delete_delay: "500ms",
  collection_grace_period: "15s",
});
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
for (const name of ["neighbor", "shop"]) await createItemDatabase(cluster, node, name);
// A summary slot then has the records of both.
for (let index = 0; index < 10; ++index) {
  await cluster.requireSql(node, "neighbor", "INSERT INTO item VALUES (1)");
  await cluster.requireSql(node, "shop", INSERT_MARKED_ROW);
}
const { listUrls, deliverPuts } = delayFirstPuts(
  cluster,
  node,
  ({ url, headers }) => /\/log\/\w+\/\d+$/.test(url) && "if-match" in headers,
);
await cluster.requireAdmin(node, "DELETE", "/databases/neighbor?purge=true");
node.proxy.intercept = () => "pass";
const readSlots = () => Promise.all(listUrls().map((url) => sendSignedRequest("GET", url)));

if (IS_CONTROL) await deliverPuts();
const report = await cluster.requireAdmin(node, "DELETE", "/databases/shop?purge=true");
await waitUntil(
  async () => (await readSlots()).every(({ status }) => status === 404),
  120000,
  "a trim deletes the slots",
);
if (!IS_CONTROL) await deliverPuts();
await waitForPurge(cluster, node, report);
const markedCount = (await readSlots()).filter(({ text }) => text.includes(MARKER)).length;
reportVerdict(
  markedCount > 0,
  `${markedCount} of ${listUrls().length} rewritten slots hold the purged rows`,
);
