// Point-in-time forks of a one-row database must not fail another database's restore or block its writes.
// CONTROL=1 forks the latest commit instead.
// Bug id: stress-17.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";
import { countBy, createDatabase, startProbe } from "../support/stress_common.js";

const FORK_COUNT = 800;
const [node] = (await startCluster({ profile: "s3" })).nodes;

async function createHistory(name) {
  await createDatabase(node, name, ["CREATE TABLE t(v)"]);
  const { token } = await runPipeline(node, name, "INSERT INTO t VALUES (1)");
  await runPipeline(node, name, "INSERT INTO t VALUES (2)");
  return token;
}

const templateToken = await createHistory("template");
const shopToken = await createHistory("shop");
await sendAdmin(node, "POST", "/databases/template/sleep", {});
const forks = Array.from({ length: FORK_COUNT }, (_, index) =>
  sendAdmin(node, "PUT", `/databases/fork${index}`, {
    fork_from: { database: "template", ...(!IS_CONTROL && { token: templateToken }) },
  }),
);
await sleep(1500);
const probe = startProbe(node, "shop", "INSERT INTO t VALUES (3)");
const restore = await sendAdmin(node, "POST", "/databases/shop/restore", { token: shopToken });
const { maxLatencyMs } = await probe.stop();
const forkStatuses = countBy((await Promise.all(forks)).map(({ status }) => status));
reportVerdict(
  restore.status !== 200 || maxLatencyMs > 5000,
  `restore: ${restore.status} ${restore.json?.message ?? ""}; slowest write: ${maxLatencyMs} ms; forks: ${forkStatuses}`,
);
