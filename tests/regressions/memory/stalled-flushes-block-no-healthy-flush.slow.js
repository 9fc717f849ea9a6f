// X5, M6: the layer PUTs of STALLED_COUNT databases fail while the node is under memory pressure. The flushes of
// other databases must still run. MODE=region uses an outage of the bucket of another region instead.
// The control refuses nothing.
// Bug id: core-80.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster, refuseRelocations } from "../support/ops_cluster.js";
import { countBy, readMemoryMib } from "../support/stress_common.js";

const MEMORY_LIMIT_MIB = Number(process.env.MEMORY_LIMIT_MIB ?? 512);
const STALLED_COUNT = Number(process.env.STALLED_COUNT ?? 10);
const RECOVERY_TIMEOUT_MS = Number(process.env.RECOVERY_TIMEOUT_MS ?? 45000);
const usesRegion = process.env.MODE === "region";
const WRITE = "CREATE TABLE IF NOT EXISTS t AS SELECT randomblob(3000000)";
const cluster = await ManualCluster.start(usesRegion ? { regions: ["us", "eu"] } : {});
const remote = usesRegion && (await cluster.addNode("eu-1", "eu"));
const node = await cluster.addNode("us-1", "us", {
  usesProxy: true,
  settings: { memory_limit: `${MEMORY_LIMIT_MIB}MiB` },
});
node.proxy.intercept = refuseRelocations;
const names = Array.from({ length: MEMORY_LIMIT_MIB / 3 }, (_, index) => `shop${index}`);
for (const name of ["sleeping", "small", ...names])
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`);
const stalledIds = [];
for (let index = 0; index < STALLED_COUNT; ++index) {
  const name = `stalled${index}`;
  stalledIds.push((await cluster.requireAdmin(remote || node, "PUT", `/databases/${name}`)).id);
  if (usesRegion && (await cluster.runCli(remote, "move", name, "us")).exitCode !== 0)
    throw new Error(`the move of ${name} failed`);
}
for (let index = 0; index < STALLED_COUNT; ++index)
  await cluster.requireSql(node, `stalled${index}`, WRITE);
await cluster.requireSql(node, "small", "CREATE TABLE t(x)");
const isRefused = ({ method, url }) =>
  usesRegion
    ? url.startsWith("/bucket-eu")
    : method === "PUT" && stalledIds.some((id) => url.includes(`/layers/${id}/`));
let layerPutCount = 0;
node.proxy.intercept = (request) => {
  if (!IS_CONTROL && isRefused(request)) return 503;
  layerPutCount += request.method === "PUT" && request.url.includes("/layers/");
  return refuseRelocations(request);
};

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
const startTime = Date.now();
let hasRecovered = false;
while (!hasRecovered && Date.now() - startTime < RECOVERY_TIMEOUT_MS) {
  const interval = sleep(10000);
  const write = await cluster.runSql(node, "sleeping", WRITE);
  const insert = await cluster.runSql(node, "small", "INSERT INTO t VALUES (1)");
  const slept = await cluster.sendAdmin(
    node,
    "POST",
    "/databases/small/sleep",
    {},
    { timeoutMs: 9000 },
  );
  samples.push(
    `${readMemoryMib(node.process.pid)}/${layerPutCount}/${write.status}/${insert.status}/${slept.status}`,
  );
  hasRecovered = write.status === 200 && slept.status === 200;
  if (!hasRecovered) await interval;
}
reportVerdict(
  !hasRecovered,
  `burst: ${countBy(statuses)}; every 10 s, MiB/layer PUTs/3 MB write/small write/sleep of other databases: ${samples.join(" ")}`,
);
