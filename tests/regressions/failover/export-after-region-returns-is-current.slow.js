// The same bug with one fault: eu-1 loses its whole network, and us-1 substitutes for it. Exports are
// requested from eu-1 as its path to the store returns, 1 s before its peer link.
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

const MARKER = "acknowledged-during-failover";

const {
  nodes: [us, eu],
  network,
} = await core.startProxiedCluster(["us-1", "eu-1"], {
  hasPeerProxies: true,
  flags: ["--idle-timeout=15s", ...(IS_CONTROL ? ["--ownership-timeout=0s"] : [])],
});
const names = Array.from({ length: 200 }, (_, index) => `db${index}`);
await core.runConcurrently(names, 8, async (name) => {
  await core.createDatabase(eu, name, { primary_region: "eu" });
  core.requireSuccess(await runPipeline(eu, name, "CREATE TABLE t(value)"));
});
await waitUntil(
  async () => (await core.readMetric(eu, "wakedb_primaries")) === 0,
  60000,
  "eu-1 has no primary",
);

let restorePeerLink;
network.resetConnections(
  () => true,
  () => new Promise((resolve) => (restorePeerLink = resolve)),
);
eu.proxy.selectFault = () => ({ resetsEarly: true, status: 503 });
const exportedNames = names.slice(-8);
await Promise.all(
  exportedNames.map((name) =>
    waitUntil(
      async () =>
        (await runPipeline(us, name, `INSERT INTO t VALUES ('${MARKER}')`)).status === 200,
      60000,
      `us-1 owns ${name}`,
    ),
  ),
);
eu.proxy.selectFault = () => undefined;
sleep(1000).then(restorePeerLink);
const exports = await Promise.all(
  exportedNames.map((name) => sendAdmin(eu, "GET", `/databases/${name}/export`)),
);
const staleCount = exports.filter(
  ({ status, text }) => status === 200 && !text.includes(MARKER),
).length;
console.log(exports.map(({ status }) => status).join(" "));
reportVerdict(
  staleCount > 0,
  `${staleCount} of ${exports.length} exports lack a row that was acknowledged before their request`,
);
