// A node starts on a copy of the bucket while the original cluster is down, and acknowledges a write that the original never gets.
// CONTROL=1 starts that node on the original.
import { IS_CONTROL, reportVerdict, sendRequest } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const buildSettings = (prefix) => ({
  store: `s3://bucket-us/${prefix}`,
  region_store: [`us=s3://bucket-us/${prefix}`],
});
const cluster = await ManualCluster.start({ settings: buildSettings("production") });
const firstNode = await cluster.addNode("a", "us");
await cluster.requireAdmin(firstNode, "PUT", "/databases/shop", {});
await cluster.requireSql(firstNode, "shop", "CREATE TABLE item (id)");
await cluster.stopNode(firstNode);
for (const key of await cluster.listKeys("us")) {
  const body = Buffer.from(await (await fetch(cluster.buildObjectUrl("us", key))).arrayBuffer());
  const url = cluster.buildObjectUrl("us", key.replace("production", "staging"));
  await sendRequest(url, { method: "PUT", body });
}
const settings = buildSettings(IS_CONTROL ? "production" : "staging");
const secondNode = await cluster.addNode("b", "us", { settings });
await cluster.requireSql(secondNode, "shop", "INSERT INTO item VALUES (1)");
await cluster.stopNode(secondNode);
const node = await cluster.addNode("c", "us");
const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
reportVerdict(rows[0][0][0] !== "1", `the original has ${rows[0][0][0]} of 1 acknowledged rows`);
