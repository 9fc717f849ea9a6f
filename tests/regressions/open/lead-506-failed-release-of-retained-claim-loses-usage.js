// A database serves reads and sleeps with a retained claim. Its status is requested while the store
// answers manifest PUTs with 503 for 2 s. CONTROL=1 omits those errors.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const READ_COUNT = 200;
const {
  nodes: [node],
} = await core.startProxiedCluster(["us-1"], { flags: ["--idle-timeout=1s"] });
const readUsage = async () =>
  core.requireSuccess(await sendAdmin(node, "GET", "/databases/shop")).json.usage;
await core.createDatabase(node, "shop");
core.requireSuccess(
  await runPipeline(node, "shop", [
    "CREATE TABLE t(value)",
    "INSERT INTO t SELECT value FROM generate_series(1, 1000)",
  ]),
);
core.requireSuccess(await sendAdmin(node, "POST", "/databases/shop/sleep", {}));
const initialUsage = await readUsage();
for (let index = 0; index < READ_COUNT; ++index)
  core.requireSuccess(await runPipeline(node, "shop", "SELECT sum(value) FROM t"));
await waitUntil(
  async () => (await core.readMetric(node, "wakedb_primaries")) === 0,
  30000,
  "shop sleeps",
);
await sleep(500);

const endTime = Date.now() + 2000;
if (!IS_CONTROL)
  node.proxy.selectFault = ({ method, url }) =>
    method === "PUT" && url.includes("/manifests/") && Date.now() < endTime
      ? { status: 503 }
      : undefined;
const first = await sendAdmin(node, "GET", "/databases/shop");
console.log("the first status:", first.status, first.json?.state, first.json?.usage);
await sleep(5000);
core.requireSuccess(await runPipeline(node, "shop", "SELECT 1"));
core.requireSuccess(await sendAdmin(node, "POST", "/databases/shop/sleep", {}));
const usage = await readUsage();
console.log(initialUsage, usage, node.readLog().match(/.*release_failed.*/g));
const requestCount = usage.requests - initialUsage.requests;
reportVerdict(requestCount < READ_COUNT, `usage has ${requestCount} of ${READ_COUNT + 1} requests`);
