// A session with temporary objects skips the 95% check, and each of its requests may add 1 MiB of heap without a refusal.
// Busy sessions cannot be evicted, so they take a node beyond memory_limit. CONTROL=1 creates the same views in one request per session.
// Bug id: stress-13.
import { once } from "node:events";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import {
  countBy,
  createDatabase,
  startMemoryMonitor,
  startProbe,
} from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = 512;
const SESSION_COUNT = 100;
const VIEW_COUNT = 60;
const WebSocket = requirePackage("ws");
const [node] = (await startCluster({ memoryLimit: `${MEMORY_LIMIT_MIB}MiB` })).nodes;
const monitor = startMemoryMonitor(node, 6 * MEMORY_LIMIT_MIB);
await createDatabase(node, "tenant", ["CREATE TABLE t(x)"]);
await createDatabase(node, "bystander", ["CREATE TABLE t(x)"]);
const probe = startProbe(node, "bystander", "SELECT count(*) FROM t");
// Each view has 5 kB of text and keeps about 250 kB of heap.
const views = Array.from(
  { length: VIEW_COUNT },
  (_, index) => `CREATE TEMP VIEW v${index} AS SELECT 1 IN (${"1,".repeat(2500)}1)`,
);
const scripts = IS_CONTROL ? [views.join(";")] : views;

const outcomes = [];
await Promise.all(
  Array.from({ length: SESSION_COUNT }, async () => {
    const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/tenant/`, "hrana3").on(
      "error",
      () => {},
    );
    await once(socket, "open");
    const requests = [
      { type: "open_stream", stream_id: 1 },
      ...scripts.map((sql) => ({ type: "sequence", stream_id: 1, sql })),
    ];
    socket.send('{"type":"hello"}');
    requests.forEach((request, id) =>
      socket.send(JSON.stringify({ type: "request", request_id: id, request })),
    );
    await new Promise((resolve) =>
      socket.on("close", resolve).on("message", (data) => {
        const message = JSON.parse(data);
        if (message.request_id > 0) outcomes.push(message.error?.code ?? "ok");
        if (message.request_id === scripts.length) resolve();
      }),
    );
  }),
);
console.log(
  `tenant: ${countBy(outcomes)}; bystander: ${JSON.stringify((await probe.stop()).counts)}`,
);
reportVerdict(
  monitor.peakMib > 1.1 * MEMORY_LIMIT_MIB,
  `peak resident memory ${monitor.peakMib} MiB with memory_limit ${MEMORY_LIMIT_MIB} MiB`,
);
