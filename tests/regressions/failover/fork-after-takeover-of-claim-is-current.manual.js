// Node us-1 retains the claims of many sleeping databases and pauses. Node us-2 takes some over,
// acknowledges writes, and is killed. Node us-1 resumes, and forks of those databases are requested.
// CONTROL=1 sets ownership_timeout to 0, so no claim is retained.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  waitUntil,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const DATABASE_COUNT = 1500;
// Widens the window, as a larger number of claims would.
const MANIFEST_PUT_DELAY_MS = 400;
const FORK_COUNT = 8;

const {
  nodes: [first, second],
} = await core.startProxiedCluster(["us-1", "us-2"], {
  flags: ["--idle-timeout=2s", ...(IS_CONTROL ? ["--ownership-timeout=0s"] : [])],
});
const runWithRetries = async (node, name, sql) => {
  let response;
  await waitUntil(
    async () => ![429, 503].includes((response = await runPipeline(node, name, sql)).status),
    60000,
    sql,
  );
  return core.requireSuccess(response);
};
const namesOfFirst = [];
const wakeDatabase = async (name) => {
  await core.createDatabase(first, name);
  const response = await runWithRetries(first, name, "CREATE TABLE t(value)");
  if (core.getServingNodeId(response) === first.id) namesOfFirst.push(name);
};
const waitForSleep = () =>
  waitUntil(
    async () => (await core.readMetric(first, "wakedb_primaries")) === 0,
    60000,
    "us-1 has no primary",
  );
await core.runConcurrently(
  Array.from({ length: DATABASE_COUNT }, (_, index) => `db${index}`),
  32,
  wakeDatabase,
);
await waitForSleep();
const names = namesOfFirst.slice(-FORK_COUNT);
for (const name of names) await runWithRetries(first, name, "SELECT * FROM t");
await sleep(500);
await waitForSleep();
console.log(`retained claims of us-1: ${await core.readMetric(first, "wakedb_retained_claims")}`);
first.proxy.selectFault = ({ method, url }) =>
  method === "PUT" && url.includes("/manifests/")
    ? { requestDelayMs: MANIFEST_PUT_DELAY_MS }
    : undefined;

first.process.kill("SIGSTOP");
await sleep(3000);
await Promise.all(
  names.map((name) => runWithRetries(second, name, "INSERT INTO t VALUES (1), (2), (3)")),
);
await second.stop();
first.process.kill("SIGCONT");

const countRows = async (name) =>
  Number((await runWithRetries(first, name, "SELECT count(*) FROM t")).rows[0][0][0]);
const outcomes = await Promise.all(
  names.map(async (name) => {
    const fork = await sendAdmin(first, "PUT", `/databases/${name}-fork`, {
      fork_from: { database: name },
    });
    const forkRowCount = fork.status === 201 ? await countRows(`${name}-fork`) : undefined;
    return { name, status: fork.status, forkRowCount, sourceRowCount: await countRows(name) };
  }),
);
console.log(outcomes);
const staleCount = outcomes.filter(
  ({ status, forkRowCount }) => status === 201 && forkRowCount !== 3,
).length;
reportVerdict(
  staleCount > 0,
  `${staleCount} of ${names.length} forks lack rows that were acknowledged before their request`,
);
