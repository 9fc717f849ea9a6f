// In a cluster of 48 nodes, one node is paused while the others restart with new peer addresses. Long after it has resumed,
// it is asked for one sleeping database of each region. CONTROL=1 omits the pause.
// Bug id: core-12.
import { once } from "node:events";
import { startNode, startStore } from "../support/core_cluster.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";

// A node probes only about 32 nodes of other regions. Discovery lists the heartbeats about every 32 s.
const NODE_COUNT = 48,
  RECOVERY_MS = 70000;
const store = await startStore();
const startMember = (index) =>
  startNode(store, `node-${index}`, `region-${index}`, { flags: ["--threads=1"] });
const nodes = [];
for (let index = 0; index < NODE_COUNT; index += 8)
  nodes.push(
    ...(await Promise.all(Array.from({ length: 8 }, (_, offset) => startMember(index + offset)))),
  );
const [observer] = nodes;
const countActiveNodes = async (node) =>
  (await sendAdmin(node, "GET", "/nodes")).json.nodes.filter(({ state }) => state === "active")
    .length;
await waitUntil(
  async () => (await countActiveNodes(observer)) === NODE_COUNT,
  60000,
  "the first node sees all nodes",
);
for (const [index, node] of nodes.entries()) {
  const { status } = await sendAdmin(node, "PUT", `/databases/shop${index}`, {});
  if (status !== 201) throw new Error(`creating shop${index} got status ${status}`);
}

if (!IS_CONTROL) observer.process.kill("SIGSTOP");
async function restartMember(index) {
  nodes[index].process.kill("SIGTERM");
  await once(nodes[index].process, "exit");
  nodes[index] = await startMember(index);
}
for (let index = 0; index < NODE_COUNT; index += 8)
  await Promise.all([...nodes.keys()].slice(Math.max(index, 1), index + 8).map(restartMember));
await sleep(10000);
observer.process.kill("SIGCONT");
await sleep(RECOVERY_MS);

const responses = await Promise.all(
  nodes.map(async (_, index) => {
    const first = await runPipeline(observer, `shop${index}`, "SELECT 1");
    return first.status === 200 ? first : runPipeline(observer, `shop${index}`, "SELECT 1");
  }),
);
const failures = responses.filter(({ status }) => status !== 200);
if (failures.length > 0) console.log(failures[0].status, failures[0].text);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${NODE_COUNT} databases failed twice through node-0, ${RECOVERY_MS / 1000} s after the last fault`,
);
