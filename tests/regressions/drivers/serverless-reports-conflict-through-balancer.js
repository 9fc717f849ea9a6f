// Behind a load balancer without affinity, the ROLLBACK after a conflicting COMMIT reaches another node. It must succeed,
// or transaction() of @tursodatabase/serverless hides SQLITE_BUSY_SNAPSHOT. CONTROL=1 sends all requests to one node.
// Bug id: client-602.
import { once } from "node:events";
import http from "node:http";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster({ nodesPerRegion: 3 });
const { owner } = await createDatabase(cluster, "app", [
  "CREATE TABLE counter (value)",
  "INSERT INTO counter VALUES (0)",
]);
let requestCount = 0;
const balancer = http.createServer((request, response) => {
  const node = cluster.nodes[IS_CONTROL ? 0 : requestCount++ % cluster.nodes.length];
  const { method, headers, url } = request;
  const forwardReply = (reply) => reply.pipe(response.writeHead(reply.statusCode, reply.headers));
  request.pipe(http.request(node.url + url, { method, headers }, forwardReply));
});
await once(balancer.listen(0, "127.0.0.1"), "listening");

const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `http://127.0.0.1:${balancer.address().port}/db/app/`,
});
const incrementWithConflict = connection.transaction(async () => {
  const { value } = await connection.get("SELECT value FROM counter");
  await connection.run("UPDATE counter SET value = ?", [value + 1]);
  await runStatements(owner, "app", "UPDATE counter SET value = value + 10");
}).concurrent;
const errors = [];
for (let attemptIndex = 0; attemptIndex < 4; attemptIndex++)
  errors.push(await incrementWithConflict().catch((error) => error));
const unexpectedErrors = errors.filter((error) => error?.code !== "SQLITE_BUSY_SNAPSHOT");
reportVerdict(
  unexpectedErrors.length > 0,
  `${unexpectedErrors.length} of ${errors.length} conflicts have another error: ` +
    `${unexpectedErrors[0]?.code} ${unexpectedErrors[0]?.message}`,
);
