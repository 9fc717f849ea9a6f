// A connection reset during a WebSocket upgrade aborts the node.
// Bug id: review-01.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { IS_CONTROL, reportVerdict, WAKEDB } from "../support/harness.js";
import {
  directory,
  requireStatus,
  sendAdminRequest,
  sendRequest,
  startLocalStore,
  startNode,
} from "../support/serve_processes.js";

// A client sends a WebSocket upgrade without a token, and resets its connection before the 101
// response. With CONTROL=1 it resets the connection after that response.
const ATTEMPT_COUNT = 50;
execFileSync(WAKEDB, ["token", "generate-keys", "--output-dir", "keys"], {
  cwd: directory,
  env: {},
  stdio: "ignore",
});
const node = await startNode("a", await startLocalStore(), {
  flags: [
    "--insecure-dev=false",
    "--public-url=http://*",
    "--jwt-public-key-file",
    "keys/jwt-public.pem",
    "--cluster-secret-file",
    "keys/cluster-secret",
  ],
  variables: { AWS_ACCESS_KEY_ID: "wakedb", AWS_SECRET_ACCESS_KEY: "unchecked" },
});
requireStatus(await sendAdminRequest(node, "GET", "nodes"), 401);

const { host, port } = new URL(node.url);
const upgradeRequest = [
  "GET /db/any/ HTTP/1.1",
  `Host: ${host}`,
  "Connection: Upgrade",
  "Upgrade: websocket",
  "Sec-WebSocket-Version: 13",
  `Sec-WebSocket-Key: ${Buffer.alloc(16, 1).toString("base64")}`,
  "",
  "",
].join("\r\n");
const hasExited = () => node.child.exitCode !== null || node.child.signalCode !== null;

let attemptCount = 0;
while (attemptCount < ATTEMPT_COUNT && !hasExited()) {
  ++attemptCount;
  const socket = net.connect(Number(port), "127.0.0.1").on("error", () => {});
  await new Promise((resolve) => socket.once("connect", resolve).once("close", resolve));
  if (socket.destroyed) break;
  socket.write(upgradeRequest);
  if (IS_CONTROL) await once(socket, "data");
  socket.resetAndDestroy();
  await sleep(100);
}
await sleep(500);
if (!hasExited()) requireStatus(await sendRequest("GET", `${node.url}/healthz`), 200);
for (const line of node.readLog().split("\n"))
  if (line.includes("check failed")) console.log(line.replace(/^.*\/src\//, "src/"));
reportVerdict(
  hasExited(),
  hasExited()
    ? `the node ended with ${node.child.signalCode} after ${attemptCount} reset upgrade requests`
    : `the node survived ${attemptCount} reset upgrade requests`,
);
