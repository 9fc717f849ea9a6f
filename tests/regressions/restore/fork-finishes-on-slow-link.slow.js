// A fork and a restore into a history entry of 3 MB must finish over a steady link of 250 kB/s.
// Bug id: ops-28.
import { reportVerdict, sendAdmin } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { startSlowLink } from "../support/slow_link.js";

const cluster = await ManualCluster.start();
const link = await startSlowLink(cluster.storePort, 250_000);
const storeUrl = `s3://bucket-us?endpoint=http://127.0.0.1:${link.port}`;
const node = await cluster.addNode("us-1", "us", {
  settings: { store: storeUrl, region_store: [`us=${storeUrl}`] },
});
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const { token } = await cluster.runSql(node, "shop", [
  "CREATE TABLE files (body)",
  ...Array(6).fill("INSERT INTO files VALUES (randomblob(500000))"),
]);
await cluster.requireSql(node, "shop", "DELETE FROM files WHERE rowid = 1");
const options = { timeoutMs: 300000 };
const responses = [
  await sendAdmin(
    node,
    "PUT",
    "/databases/fork",
    { fork_from: { database: "shop", token } },
    options,
  ),
  await sendAdmin(node, "POST", "/databases/shop/restore", { token }, options),
];
reportVerdict(
  responses[0].status !== 201 || responses[1].status !== 200,
  `fork and restore: ${responses.map(({ status, json }) => `${status} ${json?.message ?? ""}`)}; ${link.downloadedBytes} bytes downloaded`,
);
