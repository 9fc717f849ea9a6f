// The container's credentials URI has a query, as in the example of the AWS SDK reference.
// The endpoint is a mock on loopback. CONTROL=1 omits the query.
import { once } from "node:events";
import http from "node:http";

import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { startLocalStore, startNode } from "../support/serve_processes.js";

const target = IS_CONTROL ? "/get-credentials" : "/get-credentials?a=1";
const server = http.createServer((request, response) => {
  if (request.url !== target) return response.writeHead(404).end();
  const Expiration = new Date(Date.now() + 3600_000).toISOString();
  response.end(JSON.stringify({ AccessKeyId: "a", SecretAccessKey: "b", Token: "c", Expiration }));
});
await once(server.listen(0, "127.0.0.1"), "listening");
const node = await startNode("us-1", await startLocalStore(), {
  variables: {
    AWS_CONTAINER_CREDENTIALS_FULL_URI: `http://127.0.0.1:${server.address().port}${target}`,
  },
});
const hasExited = node.child.exitCode !== null;
reportVerdict(hasExited, hasExited ? `the node exited: ${node.readLog()}` : "the node is ready");
