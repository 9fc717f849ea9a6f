// Behind a proxy that sends HTTP/1.0 upstream, as nginx does by default, a node's crash ends a cursor
// like a complete one. The drivers return the first rows as the whole result.
// NGINX=PATH uses that program instead of this script's proxy.
// Bug id: client-18.
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import path from "node:path";

import { createDatabase } from "../support/client_helpers.js";
import {
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sendRequest,
  spawnProcess,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const ROW_COUNT = 5000;
const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE orders (id INTEGER PRIMARY KEY, total, note)",
  `WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < ${ROW_COUNT})
   INSERT INTO orders SELECT i, random(), hex(randomblob(500)) FROM c`,
]);

const proxyPort = await findFreePort();
if (process.env.NGINX) {
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  fs.writeFileSync(
    path.join(cluster.directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {} http { access_log off; ${temporaryPaths.join(" ")}
     server { listen 127.0.0.1:${proxyPort}; location / { proxy_pass ${owner.url}; } } }`,
  );
  spawnProcess(
    [process.env.NGINX, "-p", cluster.directory, "-c", "nginx.conf", "-e", "stderr"],
    path.join(cluster.directory, "nginx.log"),
  );
} else {
  const proxy = http.createServer(async (request, response) => {
    const body = Buffer.concat(await request.toArray());
    const upstream = net.connect(new URL(owner.url).port, "127.0.0.1");
    upstream.write(
      `${request.method} ${request.url} HTTP/1.0\r\nHost: 127.0.0.1\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
    );
    upstream.on("error", () => response.destroy());
    upstream.on("end", () => response.headersSent || response.writeHead(502).end());
    const [head] = await once(upstream, "data");
    response.writeHead(Number(head.toString("latin1", 9, 12)));
    response.write(head.subarray(head.indexOf("\r\n\r\n") + 4));
    upstream.pipe(response);
  });
  proxy.listen(proxyPort, "127.0.0.1");
}
const proxyUrl = `http://127.0.0.1:${proxyPort}`;
await waitUntil(
  async () => (await sendRequest(`${proxyUrl}/readyz`)).status === 200,
  10000,
  "the proxy answers",
);

// The control has the same crash, without the proxy.
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${IS_CONTROL ? owner.url : proxyUrl}/db/shop/`,
});
setTimeout(() => process.kill(owner.pid, "SIGKILL"), 500);
try {
  const rows = await connection.all(
    "SELECT id, note, (SELECT count(*) FROM orders other WHERE other.total > orders.total) FROM orders",
  );
  reportVerdict(
    rows.length !== ROW_COUNT,
    `all() returned ${rows.length} of ${ROW_COUNT} rows without an error`,
  );
} catch (error) {
  reportVerdict(false, `all() failed: ${error.message}`);
}
