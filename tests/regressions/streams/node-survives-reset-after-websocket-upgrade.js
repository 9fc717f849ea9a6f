// A client that resets its connection after a WebSocket upgrade request aborts the node. It needs no token and no database.
// CONTROL=1 waits for the response before the reset.
// Bug id: client-07.
import { generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import path from "node:path";

import {
  createTemporaryDirectory,
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  sendRequest,
  sleep,
  spawnProcess,
  WAKEDB,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const directory = createTemporaryDirectory();
const [storePort, nodePort] = [await findFreePort(), await findFreePort()];
spawnProcess(
  [
    WAKEDB,
    "store",
    "--data-dir",
    path.join(directory, "store"),
    "--bucket",
    "demo",
    "--listen",
    `127.0.0.1:${storePort}`,
  ],
  path.join(directory, "store.log"),
);
await waitUntil(
  async () => (await sendRequest(`http://127.0.0.1:${storePort}/_stats`)).status === 200,
  20000,
  "the store is ready",
);

const keyPath = path.join(directory, "public.pem");
fs.writeFileSync(
  keyPath,
  generateKeyPairSync("ed25519").publicKey.export({ type: "spki", format: "pem" }),
);
const logPath = path.join(directory, "node.log");
const node = spawnProcess(
  [
    WAKEDB,
    "serve",
    "--listen",
    `127.0.0.1:${nodePort}`,
    "--store",
    "s3://demo",
    "--store-endpoint",
    `http://127.0.0.1:${storePort}`,
    "--data-dir",
    path.join(directory, "node"),
    "--threads=2",
    "--memory-limit=1GiB",
    "--public-url=http://*",
    "--jwt-public-key-file",
    keyPath,
  ],
  logPath,
  {
    WAKEDB_CLUSTER_SECRET: randomBytes(32).toString("hex"),
    AWS_ACCESS_KEY_ID: "unchecked",
    AWS_SECRET_ACCESS_KEY: "unchecked",
  },
);
await waitUntil(
  async () => (await sendRequest(`http://127.0.0.1:${nodePort}/readyz`)).status === 200,
  30000,
  "the node is ready",
);

const upgradeRequest = [
  "GET /db/any/ HTTP/1.1",
  "Host: 127.0.0.1",
  "Upgrade: websocket",
  "Connection: Upgrade",
  `Sec-WebSocket-Key: ${randomBytes(16).toString("base64")}`,
  "Sec-WebSocket-Version: 13",
  "",
  "",
].join("\r\n");
const isRunning = () => node.exitCode === null && node.signalCode === null;
let connectionCount = 0;
while (connectionCount < 200 && isRunning()) {
  connectionCount++;
  const socket = net.connect(nodePort, "127.0.0.1").on("error", () => {});
  if (
    await once(socket, "connect").then(
      () => false,
      () => true,
    )
  )
    break;
  await new Promise((resolve) => socket.write(upgradeRequest, resolve));
  if (IS_CONTROL) await once(socket, "data");
  socket.resetAndDestroy();
  await sleep(20);
}
await sleep(1000);
const failedCheck =
  /.*check failed.*/.exec(fs.readFileSync(logPath, "utf8"))?.[0] ?? "no failed check";
reportVerdict(
  !isRunning(),
  `after ${connectionCount} connections the node ${isRunning() ? "runs" : `ended with ${node.signalCode ?? node.exitCode}`}; ${failedCheck}`,
);
