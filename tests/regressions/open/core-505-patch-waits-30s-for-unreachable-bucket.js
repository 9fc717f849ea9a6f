// The catalog's bucket stops answering. 8 s later, settings of databases in another bucket are
// changed. CONTROL=1 first sends a listing, whose read detects the outage.
import { IS_CONTROL, reportVerdict, sendAdmin, sleep } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const MAX_DURATION_MS = 10000;
const settingsByName = {
  labels: { labels: { tier: "free" } },
  regions: { allowed_regions: ["eu"] },
  expiry: { expires_at: "2100-01-01T00:00:00Z" },
};

const { nodes } = await core.startProxiedCluster(["us-1", "eu-1"]);
const eu = nodes[1];
for (const name in settingsByName) await core.createDatabase(eu, name, { primary_region: "eu" });
for (const node of nodes)
  node.proxy.selectFault = ({ url }) =>
    url.startsWith("/wakedb-us") ? { requestDelayMs: 200000, status: 503 } : undefined;
await sleep(8000);
if (IS_CONTROL) await sendAdmin(eu, "GET", "/databases");
const durations = await Promise.all(
  Object.entries(settingsByName).map(async ([name, settings]) => {
    const startTime = Date.now();
    const { status, text } = await sendAdmin(eu, "PATCH", `/databases/${name}`, settings);
    console.log(name, status, Date.now() - startTime, text.slice(0, 250));
    return Date.now() - startTime;
  }),
);
reportVerdict(
  Math.max(...durations) > MAX_DURATION_MS,
  `the changes took ${durations.join(", ")} ms`,
);
