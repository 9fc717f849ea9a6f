// X5, G9: the store throttles the layer PUTs of one database, whose small flush retries without a
// deadline. After a burst of writes takes the node above 78%, no other small flush may start, so the
// memory is never freed. The control does not throttle.
// Bug id: stress-30.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { countBy, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.MEMORY_LIMIT_MIB ?? 512);
const WRITE = "CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(3000000)";
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
const names = Array.from({ length: MEMORY_LIMIT_MIB / 3 }, (_, index) => `shop${index}`);
for (const name of ["sleeping", ...names])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`);
const { id } = await cluster.requireAdmin(node, "PUT", "/databases/throttled");
await cluster.requireSql(node, "throttled", WRITE);
node.proxy.intercept = ({ method, url }) =>
  !IS_CONTROL && method === "PUT" && url.includes(`/layers/${id}/`) ? 503 : "pass";
cluster.sendAdmin(node, "POST", "/databases/throttled/sleep", {});

const statuses = [];
const pendingNames = [...names];
const runWriter = async () => {
  for (let name; (name = pendingNames.shift());) {
    statuses.push((await cluster.runSql(node, name, WRITE)).status);
    if (statuses.at(-1) !== 200) await sleep(200);
  }
};
await Promise.all(Array.from({ length: 6 }, runWriter));
const samples = [];
for (; samples.length < 6; await sleep(5000)) samples.push(readMemoryMib(node.process.pid));

const write = await cluster.runSql(node, "sleeping", WRITE);
const slept = await cluster.sendAdmin(
  node,
  "POST",
  "/databases/shop0/sleep",
  {},
  { timeoutMs: 10000 },
);
reportVerdict(
  write.status !== 200 || slept.status !== 200,
  `burst: ${countBy(statuses)}; resident MiB during 30 idle seconds: ${samples}; then a write to another database got ${write.status} ${write.json?.message ?? ""}, and a sleep ${slept.status}`,
);
