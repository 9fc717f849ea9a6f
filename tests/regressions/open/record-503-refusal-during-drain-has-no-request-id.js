// Every response to a well-formed request within the connection limit must have Wakedb-Request-Id, also during a drain.
// CONTROL=1 omits the SIGTERM.
import http from "node:http";

import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ profile: "standard" });
const node = await cluster.addNode("us-1", "us");
await cluster.addNode("us-2", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE orders(total)");

const body = JSON.stringify({
  requests: [{ type: "execute", stmt: { sql: "SELECT count(*) FROM orders" } }, { type: "close" }],
});
const responsesWithoutId = [];
let isRunning = true,
  responseCount = 0;
const sendRead = (agent) =>
  new Promise((resolve) => {
    http
      .request(
        `${node.url}/db/shop/v3/pipeline`,
        { method: "POST", agent, headers: { "content-type": "application/json" } },
        async (response) => {
          const text = await response.toArray().then(
            (chunks) => chunks.join(""),
            () => "",
          );
          ++responseCount;
          if (!response.headers["wakedb-request-id"])
            responsesWithoutId.push(`${response.statusCode} ${text}`);
          resolve();
        },
      )
      .on("error", resolve)
      .end(body);
  });
// Each client has one connection, which is idle between its requests.
const clients = Array.from({ length: 60 }, async () => {
  for (
    const agent = new http.Agent({ keepAlive: true });
    isRunning;
    await sleep(Math.random() * 1500)
  )
    await sendRead(agent);
});
await sleep(2000);
if (!IS_CONTROL) await cluster.stopNode(node, "SIGTERM");
isRunning = false;
await Promise.all(clients);
reportVerdict(
  responsesWithoutId.length > 0,
  `${responsesWithoutId.length} of ${responseCount} responses had no Wakedb-Request-Id ${responsesWithoutId[0] ?? ""}`,
);
