// A node must refuse load, not abort, when its fiber stacks reach vm.max_map_count.
// A preloaded library imitates a kernel before Linux 6.13. CONTROL=1 omits it, and needs Linux 6.13 or later.
// Bug id: known-03.
import { once } from "node:events";
import fs from "node:fs";
import { IS_CONTROL, reportVerdict, requirePackage, sleep } from "../support/harness.js";
import { buildPreloadLauncher, pollUntil } from "../support/known_support.js";
import { ManualCluster } from "../support/ops_cluster.js";

const maxMapCount = Number(fs.readFileSync("/proc/sys/vm/max_map_count", "utf8"));
if (maxMapCount > 65530)
  throw new Error(`vm.max_map_count=${maxMapCount} must be the default of 65530`);
const CONNECTION_COUNT = Number(process.env.CONNECTION_COUNT ?? 200),
  STREAM_COUNT = 1000;
const WebSocket = requirePackage("ws");
const cluster = await ManualCluster.start({
  profile: "standard",
  settings: { memory_limit: "4GiB" },
});
const node = await cluster.addNode(
  "us-1",
  "us",
  IS_CONTROL ? {} : { binary: buildPreloadLauncher({ REJECTS_GUARD_ADVICE: 1 }) },
);
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (label)");

const outcomeCounts = {};
const sockets = await Promise.all(
  Array.from({ length: CONNECTION_COUNT }, async () => {
    const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/shop/`, ["hrana3"]).on(
      "error",
      () => {},
    );
    socket.on("message", (data) => {
      const message = JSON.parse(data),
        key = message.error?.code ?? message.response?.type ?? "hello";
      outcomeCounts[key] = (outcomeCounts[key] ?? 0) + 1;
    });
    await once(socket, "open");
    socket.send(JSON.stringify({ type: "hello", jwt: null }));
    return socket;
  }),
);
const sendOnEveryStream = (request) =>
  sockets.forEach((socket) => {
    for (let streamId = 0; streamId < STREAM_COUNT; ++streamId)
      socket.send(
        JSON.stringify({
          type: "request",
          request_id: streamId,
          request: { ...request, stream_id: streamId },
        }),
      );
  });
sendOnEveryStream({ type: "open_stream" });
await Promise.race([
  node.process.exited,
  pollUntil(() => outcomeCounts.open_stream === CONNECTION_COUNT * STREAM_COUNT, 20000),
]);
sendOnEveryStream({ type: "execute", stmt: { sql: "INSERT INTO item VALUES (1)" } });
await Promise.race([node.process.exited, sleep(15000)]);
const hasExited = (node.process.signalCode ?? node.process.exitCode) !== null;
if (hasExited) console.log(fs.readFileSync(node.log, "utf8").trim().split("\n").at(-1));
reportVerdict(
  hasExited,
  `${CONNECTION_COUNT} connections of ${STREAM_COUNT} streams: node ${hasExited ? `exited with ${node.process.signalCode ?? node.process.exitCode}` : "is running"}; ${JSON.stringify(outcomeCounts)}`,
);
