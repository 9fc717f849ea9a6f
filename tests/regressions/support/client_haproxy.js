// Starts HAProxy on a free loopback port, configured as docs/deployment.md describes.
import fs from "node:fs";
import path from "node:path";

import {
  createTemporaryDirectory,
  findFreePort,
  HAPROXY,
  sendRequest,
  spawnProcess,
  waitUntil,
} from "./harness.js";

/** Returns { url, child }. The lines are added to the sections `defaults` and `listen`. */
export async function startHaproxy(nodes, defaultsLines = [], listenLines = []) {
  const directory = createTemporaryDirectory();
  const port = await findFreePort();
  const configPath = path.join(directory, "haproxy.cfg");
  const lines = [
    "global",
    "  nbthread 1",
    "  maxconn 2000",
    "defaults",
    "  mode http",
    "  timeout connect 2s",
    "  timeout client 10m",
    "  timeout server 10m",
    ...defaultsLines.map((line) => `  ${line}`),
    "listen wakedb",
    `  bind 127.0.0.1:${port}`,
    "  balance roundrobin",
    ...listenLines.map((line) => `  ${line}`),
    "  option httpchk GET /readyz",
    ...nodes.map(
      (node) => `  server ${node.id} ${new URL(node.url).host} check inter 500 fall 2 rise 1`,
    ),
    "",
  ];
  fs.writeFileSync(configPath, lines.join("\n"));
  const child = spawnProcess(
    [HAPROXY, "-db", "-f", configPath],
    path.join(directory, "haproxy.log"),
  );
  const url = `http://127.0.0.1:${port}`;
  await waitUntil(
    async () => (await sendRequest(`${url}/readyz`)).status === 200,
    10000,
    "HAProxy forwards /readyz",
  );
  return { url, child };
}
