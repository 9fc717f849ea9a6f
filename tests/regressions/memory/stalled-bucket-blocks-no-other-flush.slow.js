// M6: the variant of stress-30 with an outage of the bucket of another region, which holds one moved database.
// Bug id: stress-30.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster, refuseRelocations } from "../support/ops_cluster.js";
import { countBy, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.MEMORY_LIMIT_MIB ?? 512);
const WRITE = "CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(3000000)";
const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
});
const remote = await cluster.addNode("eu-1", "eu");
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
node.proxy.intercept = refuseRelocations;
const names = Array.from({ length: MEMORY_LIMIT_MIB / 3 }, (_, index) => `shop${index}`);
for (const name of ["sleeping", ...names])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`);
await cluster.requireAdmin(remote, "PUT", "/databases/moved");
await cluster.requireSql(remote, "moved", "CREATE TABLE u(x)");
const moved = await cluster.runCli(remote, "move", "moved", "us");
if (moved.exitCode !== 0) throw new Error(moved.stderr);
await cluster.requireSql(node, "moved", WRITE);
node.proxy.intercept = (request) =>
  !IS_CONTROL && request.url.startsWith("/bucket-eu") ? 503 : refuseRelocations(request);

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
