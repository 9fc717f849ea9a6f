// The bucket of us answers no PUT of any node for 8 s, several times. Region eu has its own bucket.
// No node has a fault of its own, so none may be taken over. CONTROL=1 has no node in eu.
// MODE=refuse answers those PUTs with 503, and MODE=slow delays them by 4 to 4.5 s.
// Bug id: core-504.
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const OUTAGE_COUNT = 5;
const OUTAGE_MS = process.env.MODE === "slow" ? 20000 : 8000;
const makeFault = {
  drop: () => ({ requestDelayMs: 60000, status: 503 }),
  refuse: () => ({ status: 503 }),
  slow: () => splitDelay(4000 + Math.random() * 500),
}[process.env.MODE ?? "drop"];
function splitDelay(delayMs) {
  const requestDelayMs = delayMs * Math.random();
  return { requestDelayMs, responseDelayMs: delayMs - requestDelayMs };
}

const { nodes } = await core.startProxiedCluster([
  "us-1",
  "us-2",
  "us-3",
  ...(IS_CONTROL ? [] : ["eu-1"]),
]);
const usNodes = nodes.filter(({ region }) => region === "us");
const names = Array.from({ length: 9 }, (_, index) => `db${index}`);
for (const name of names) {
  await core.createDatabase(nodes[0], name, { primary_region: "us" });
  core.requireSuccess(await runPipeline(nodes[0], name, "CREATE TABLE t(value)"));
}

let isRunning = true;
const failureCounts = {};
async function runClient(node, name, sql) {
  for (; isRunning; await sleep(200)) {
    const { status, json } = await runPipeline(node, name, sql);
    const key = `${sql.split(" ")[0]} ${status} ${json?.message?.replace(/\w*\d\w*/g, "N")}`;
    if (status !== 200) failureCounts[key] = (failureCounts[key] ?? 0) + 1;
  }
}
const clients = names.flatMap((name, index) => [
  ...usNodes.map((node) => runClient(node, name, "SELECT count(*) FROM t")),
  runClient(usNodes[index % usNodes.length], name, "INSERT INTO t VALUES (1)"),
]);
const listTakeovers = () =>
  nodes.flatMap((node) => node.readLog().match(/takeover_started node=\S+/g) ?? []);
let outageCount = 0;
for (; outageCount < OUTAGE_COUNT && listTakeovers().length === 0; ++outageCount) {
  for (const node of nodes)
    node.proxy.selectFault = ({ method, url }) =>
      method === "PUT" && url.startsWith("/wakedb-us/") ? makeFault() : undefined;
  await sleep(OUTAGE_MS);
  for (const node of nodes) node.proxy.selectFault = () => undefined;
  await sleep(6000);
}
isRunning = false;
await Promise.all(clients);
console.log(failureCounts, listTakeovers());
reportVerdict(
  listTakeovers().length > 0,
  `${listTakeovers().length} takeovers after ${outageCount} outages that all nodes shared`,
);
