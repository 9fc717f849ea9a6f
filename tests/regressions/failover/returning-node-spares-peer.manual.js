// In a region of two nodes, us-2 loses its whole network for 6 s, and us-1 takes its databases over.
// Its path to the store returns, and 300 ms later its peer link, while its clients retry reads.
// CONTROL=1 restores the peer link 3 s before the path to the store.
// Bug id: core-507.
import { IS_CONTROL, reportVerdict, runPipeline, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const PEER_LINK_LAG_MS = Number(process.env.PEER_LINK_LAG_MS ?? 300);
const OUTAGE_COUNT = 4;

const { nodes, network } = await core.startProxiedCluster(["us-1", "us-2"], {
  hasPeerProxies: true,
  profile: "standard",
});
const [healthy, isolated] = nodes;
const names = ["a", "b", "c", "d", "e", "f"];
for (const name of names) {
  await core.createDatabase(healthy, name);
  core.requireSuccess(await runPipeline(healthy, name, "CREATE TABLE t(value)"));
}

let isRunning = true;
let isRecording = false;
const failures = [];
async function runTransactions(name) {
  while (isRunning) {
    let response = await runPipeline(
      healthy,
      name,
      ["BEGIN IMMEDIATE", "INSERT INTO t VALUES (1)"],
      { keepOpen: true },
    );
    await sleep(200);
    if (response.status === 200)
      response = await runPipeline(healthy, name, "COMMIT", { baton: response.baton });
    if (isRecording && response.status !== 200)
      failures.push(`${response.status} ${response.text}`);
  }
}
async function runReads(name) {
  for (; isRunning; await sleep(20)) await runPipeline(isolated, name, "SELECT count(*) FROM t");
}
const clients = names.flatMap((name) => [runTransactions(name), runReads(name)]);
const countSeals = () => core.readMetric(healthy, "wakedb_log_fenced_streams_total");
let outageCount = 0;
for (; outageCount < OUTAGE_COUNT && (await countSeals()) === 0; ++outageCount) {
  isolated.proxy.selectFault = () => ({ resetsEarly: true, status: 503 });
  await network.blockTraffic(
    () => true,
    async () => {
      await sleep(6000);
      isRecording = true;
      if (IS_CONTROL) return;
      isolated.proxy.selectFault = () => undefined;
      await sleep(PEER_LINK_LAG_MS);
    },
  );
  if (IS_CONTROL) await sleep(3000);
  isolated.proxy.selectFault = () => undefined;
  await sleep(8000);
  isRecording = false;
}
isRunning = false;
await Promise.all(clients);
console.log(failures.join("\n"));
const sealCount = await countSeals();
reportVerdict(
  sealCount > 0,
  `the log of ${healthy.id} was sealed ${sealCount} times in ${outageCount} outages of ${isolated.id}, and ${failures.length} of its transactions failed`,
);
