// A restore reads 10 MB of history over a link of 250 kB/s. A write must succeed meanwhile.
// CONTROL=1 creates a fork of the same state instead.
// Bug id: ops-28.
import { IS_CONTROL, reportVerdict, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { startSlowLink } from "../support/slow_link.js";

const cluster = await ManualCluster.start();
const link = await startSlowLink(cluster.storePort, 250_000);
const storeUrl = `s3://bucket-us?endpoint=http://127.0.0.1:${link.port}`;
const node = await cluster.addNode("us-1", "us", {
  settings: { store: storeUrl, region_store: [`us=${storeUrl}`], flush_tail_bytes: "16MiB" },
});
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const { token } = await cluster.requireSql(node, "shop", [
  "CREATE TABLE files (body)",
  ...Array(20).fill("INSERT INTO files VALUES (randomblob(500000))"),
]);
await cluster.requireSql(node, "shop", "DELETE FROM files WHERE rowid = 1");

const initialBytes = link.downloadedBytes;
let hasResponse = false;
const request = IS_CONTROL
  ? cluster.sendAdmin(node, "PUT", "/databases/copy", { fork_from: { database: "shop", token } })
  : cluster.sendAdmin(node, "POST", "/databases/shop/restore", { token });
request.then(() => (hasResponse = true));
await waitUntil(
  () => hasResponse || link.downloadedBytes > initialBytes + 500_000,
  90000,
  "the download starts",
);
const write = await cluster.runSql(node, "shop", "INSERT INTO files VALUES (1)");
const error = write.status === 200 ? write.errors[0] : (write.json ?? write.text);
reportVerdict(error !== undefined, `the write got ${write.status} ${JSON.stringify(error) ?? ""}`);
