// One database has 2,000 unfinished uploads of 200 KB, each below the MiB that needed no reservation. Another
// database must still wake. CONTROL=1 has 10 uploads.
// Bug id: known-04.
import net from "node:net";

import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { createDatabase, readMemoryMib } from "../support/stress_common.js";

const BODY_BYTES = 200000;
const [node] = (await startCluster({ memoryLimit: "256MiB" })).nodes;
await createDatabase(node, "uploader", ["CREATE TABLE t (x)"]);
await createDatabase(node, "other", ["CREATE TABLE t (x)"]);
await sendAdmin(node, "POST", "/databases/other/sleep", {});

const { hostname, port } = new URL(node.url);
const request = Buffer.from(
  `POST /db/uploader/v3/pipeline HTTP/1.1\r\nHost: ${hostname}\r\nContent-Type: application/json\r\n` +
    `Content-Length: ${BODY_BYTES + 1}\r\n\r\n${" ".repeat(BODY_BYTES)}`,
);
for (let index = 0; index < (IS_CONTROL ? 10 : 2000); index++) {
  const socket = net.connect(Number(port), hostname).on("error", () => {});
  await new Promise((resolve) => socket.write(request, resolve));
}
await sleep(1000);
const response = await runPipeline(node, "other", `INSERT INTO t VALUES ('${"x".repeat(20000)}')`);
reportVerdict(
  response.status !== 200,
  `the other database got ${response.status} at ${readMemoryMib(node.pid)} MiB resident ${response.status === 200 ? "" : response.text}`,
);
