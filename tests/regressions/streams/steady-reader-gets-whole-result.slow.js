// A response has 30 s in total, so a client that reads steadily at 4 Mbit/s never receives a result of 30 MB.
// CONTROL=1 reads the same rows at the same rate through a cursor.
// Bug id: stress-15.
import { once } from "node:events";
import http from "node:http";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { createDatabase, makePipelineBody } from "../support/stress_common.js";

const BYTES_PER_SECOND = 500000;
const [node] = (await startCluster()).nodes;
await createDatabase(node, "tenant", [
  "CREATE TABLE t(x)",
  "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30000) INSERT INTO t SELECT hex(randomblob(500)) FROM n",
]);
const request = http.request(`${node.url}/db/tenant/v3/${IS_CONTROL ? "cursor" : "pipeline"}`, {
  method: "POST",
  agent: false,
});
request.end(
  JSON.stringify(
    IS_CONTROL
      ? { batch: { steps: [{ stmt: { sql: "SELECT x FROM t" } }] } }
      : makePipelineBody(["SELECT x FROM t"]),
  ),
);
const [response] = await once(request, "response");
const startTime = Date.now();
let sizeBytes = 0;
try {
  for await (const chunk of response) {
    sizeBytes += chunk.length;
    await sleep(Math.max(0, startTime + (1000 * sizeBytes) / BYTES_PER_SECOND - Date.now()));
  }
} catch (error) {
  console.log(`reading failed: ${error.message}`);
}
reportVerdict(
  !response.complete,
  `status ${response.statusCode}, ${sizeBytes} of ${response.headers["content-length"] ?? sizeBytes} bytes after ${Date.now() - startTime} ms`,
);
