// A transaction begins after a move has returned, while the data is being copied. The relocation rolls it back at its sixth attempt.
// CONTROL=1 waits for the relocation before the transaction.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ regions: ["us", "eu"] });
const source = await cluster.addNode("us-1", "us");
const target = await cluster.addNode("eu-1", "eu", { usesProxy: true });
// The round trip between the regions is 80 ms.
target.proxy.intercept = (request) =>
  request.url.startsWith("/bucket-us") ? sleep(80, "pass") : "pass";
await cluster.requireAdmin(source, "PUT", "/databases/shop", {});
await cluster.requireSql(source, "shop", "CREATE TABLE orders (id)");
await cluster.requireAdmin(source, "PATCH", "/databases/shop", { primary_region: "eu" });
if (IS_CONTROL)
  await waitUntil(
    async () => (await cluster.requireAdmin(target, "GET", "/databases/shop")).data_region === "eu",
    60000,
    "data_region is eu",
  );
const startTime = Date.now();
let response = await cluster.requireSql(target, "shop", "BEGIN IMMEDIATE", { keepOpen: true });
while (Date.now() - startTime < 40000) {
  await sleep(200);
  response = await cluster.runSql(target, "shop", "INSERT INTO orders VALUES (1)", {
    baton: response.baton,
    keepOpen: true,
  });
  if (response.status !== 200 || response.errors[0])
    reportVerdict(
      true,
      `the transaction failed after ${Date.now() - startTime} ms: ${response.status} ${response.text.slice(0, 200)}`,
    );
}
await cluster.requireSql(target, "shop", "COMMIT", { baton: response.baton });
reportVerdict(false, "the transaction committed after 40 s");
