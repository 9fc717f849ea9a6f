// nginx takes `102 Processing` for the final response, and relays the later bytes as its body until the node closes the
// connection. The next request must not wait. NGINX=PATH uses that binary instead of the model below. CONTROL=1 turns
// interim responses off.
// Bug id: spec-501.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import path from "node:path";

import {
  createTemporaryDirectory,
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  spawnProcess,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const LOCK_DURATION_MS = 2500;

async function startProxyModel(nodePort) {
  const server = net.createServer((client) => {
    let upstream;
    client.on("error", () => {});
    client.on("data", (bytes) => {
      upstream ??= net
        .connect(nodePort, "127.0.0.1")
        .on("error", () => {})
        .on("data", (response) => {
          if (response.includes("HTTP/1.1 102 ")) client.pause();
          client.write(response);
        })
        .on("close", () => {
          upstream = undefined;
          client.resume();
        });
      upstream.write(bytes);
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return server.address().port;
}

async function startNginx(nodePort) {
  const directory = createTemporaryDirectory();
  const port = await findFreePort();
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
    .map((name) => `${name}_temp_path ${name};`)
    .join(" ");
  fs.writeFileSync(
    path.join(directory, "nginx.conf"),
    `daemon off; master_process off; user root; pid nginx.pid; events {}
     http { access_log off; ${temporaryPaths}
       upstream nodes { server 127.0.0.1:${nodePort}; keepalive 4; }
       server { listen 127.0.0.1:${port};
         location / { proxy_pass http://nodes; proxy_http_version 1.1; proxy_buffering off;
           proxy_set_header Host $http_host; proxy_set_header Connection "";
           proxy_read_timeout 600s; } } }`,
  );
  spawnProcess(
    [process.env.NGINX, "-p", directory, "-e", "stderr", "-c", "nginx.conf"],
    path.join(directory, "nginx.log"),
  );
  return port;
}

const { nodes } = await startCluster({
  nodeFlags: [
    `--http-progress-interval=${IS_CONTROL ? "0" : "500ms"}`,
    "--http-idle-timeout=10s",
    "--public-url=http://*",
  ],
});
const [node] = nodes;
const startProxy = process.env.NGINX ? startNginx : startProxyModel;
const proxy = { url: `http://127.0.0.1:${await startProxy(Number(new URL(node.url).port))}` };
await waitUntil(
  async () => (await sendRequest(`${proxy.url}/readyz`)).status === 200,
  10000,
  "the proxy answers",
);
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", "CREATE TABLE t(a)");

// The wait for the write lock replaces a statement that exceeds the default interval of 4 minutes.
const holder = await runPipeline(node, "shop", ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (0)"], {
  keepOpen: true,
});
setTimeout(() => runPipeline(node, "shop", "COMMIT", { baton: holder.baton }), LOCK_DURATION_MS);
const write = await runPipeline(proxy, "shop", ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"], {
  keepOpen: true,
});
if (write.status !== 200 || write.errors.some(Boolean))
  throw new Error(`the long request failed: ${write.status} ${write.text}`);
// fetch() returns the connection to its pool asynchronously.
await sleep(100);
const startTime = Date.now();
const commit = await runPipeline(proxy, "shop", "COMMIT", { baton: write.baton });
const durationMs = Date.now() - startTime;
const { rows } = await runPipeline(node, "shop", "SELECT count(*) FROM t WHERE a = 1");
reportVerdict(
  commit.status !== 200 || rows[0][0][0] !== "1",
  `COMMIT got ${commit.status} ${commit.json?.code ?? ""} after ${durationMs} ms, and ${rows[0][0][0]} of 1 rows exist`,
);
