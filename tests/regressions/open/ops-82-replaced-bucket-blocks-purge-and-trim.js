// After the steps of "A lost region" for the destroyed bucket eu, rows stay in the intact bucket us permanently:
// a database whose log was in eu cannot be purged, and a crashed us node's stream is never trimmed, because it has an old record
// of a database that was relocated to eu. CONTROL=1 keeps the bucket.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { INSERT_MARKED_ROW, createItemDatabase, listMarkedKeys } from "../support/purge_support.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu", "replacement"],
  settings: {
    region_store: ["us=s3://bucket-us", "eu=s3://bucket-eu"],
    retention_period: "1s",
    collection_grace_period: "1s",
    collection_step_interval: "10ms",
    collection_pass_interval: "500ms",
    collection_stream_pass_interval: "1s",
  },
});
const usNode = await cluster.addNode("us-1", "us");
const lostNode = await cluster.addNode("eu-1", "eu", { usesProxy: true });
const moveDatabase = (name) =>
  cluster.requireAdmin(usNode, "PATCH", `/databases/${name}`, { primary_region: "eu" });
for (const name of ["neighbor", "relocated", "lost-log"])
  await createItemDatabase(cluster, usNode, name);
await cluster.requireSql(usNode, "neighbor", INSERT_MARKED_ROW);
await moveDatabase("relocated");
await waitUntil(
  async () =>
    (await cluster.requireAdmin(usNode, "GET", "/databases/relocated")).data_region === "eu",
  30000,
  "data_region is eu",
);
lostNode.proxy.intercept = ({ method, url }) =>
  method === "PUT" && url.includes("/layers/") ? 403 : "pass";
await moveDatabase("lost-log");
await cluster.requireSql(lostNode, "lost-log", "INSERT INTO item VALUES (1)");
await cluster.stopNode(lostNode, "SIGKILL");
await cluster.stopNode(usNode, process.env.STOP_SIGNAL ?? "SIGKILL");
if (!IS_CONTROL) {
  cluster.settings.region_store = ["us=s3://bucket-us", "eu=s3://bucket-replacement"];
  await fetch(cluster.buildObjectUrl("us", "cluster/identity/regions/eu"), { method: "DELETE" });
}
await cluster.startNode(usNode);
await cluster.addNode("eu-2", "eu");
await cluster.requireAdmin(usNode, "DELETE", "/databases/neighbor");
const purge = await cluster.sendAdmin(usNode, "DELETE", "/databases/lost-log?purge=true");
const isCollected = await pollUntil(
  async () => (await listMarkedKeys(cluster)).length === 0,
  40000,
  1000,
);
reportVerdict(
  purge.status !== 200 || !isCollected,
  `purge of lost-log: ${purge.status} ${purge.text.slice(0, 140)}; keys with the deleted neighbor's row: [${await listMarkedKeys(cluster)}]`,
);
