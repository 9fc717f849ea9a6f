// G9: a probe must not take bandwidth from a GET that is receiving its body, or an export times out
// on a slow link. The proxy answers each layer GET of an export with one byte per 100 ms.
// Bug id: core-101.
import { reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", { usesProxy: true });
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(
  node,
  "shop",
  "CREATE TABLE item AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 3000) SELECT randomblob(1000) b FROM r",
);
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true });
const attempts = [];
let probeCount = 0;
node.proxy.intercept = async ({ method, url, headers, socket }) => {
  if (method !== "GET" || !url.includes("/layers/")) return "pass";
  const [firstByte, lastByte] = headers.range?.match(/\d+/g) ?? [0, Infinity];
  if (lastByte - firstByte < 128 * 1024) return "pass";
  const key = `${url} ${headers.range}`;
  const previous = attempts.findLast(
    (attempt) => attempt.key === key && Date.now() - attempt.startTime > 9000,
  );
  attempts.push({ key, socket, startTime: Date.now() });
  socket.write("HTTP/1.1 206 Partial Content\r\nContent-Length: 1000000\r\n\r\n");
  for (let byteCount = 0; !socket.destroyed; byteCount++) {
    // A retry follows the reset of the previous attempt, whereas a probe runs beside it.
    if (byteCount === 20 && previous && !previous.socket.destroyed) probeCount++;
    socket.write("x");
    await sleep(100);
  }
  return "reset";
};
cluster.sendAdmin(node, "GET", "/databases/shop/export", undefined, { timeoutMs: 200000 });
await sleep(45000);
reportVerdict(
  probeCount > 0 || attempts.length === 0,
  `${probeCount} of ${attempts.length} attempts were probes`,
);
