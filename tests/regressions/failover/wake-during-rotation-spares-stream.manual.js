// One database cannot flush, so its node rotates its log stream and releases its retained claims.
// A sleeping database gets a read during that release. Another database has a session with a
// temporary table, which may stay on the previous stream for 5 minutes. CONTROL=1 omits the read.
import { IS_CONTROL, reportVerdict, runPipeline, sleep, waitUntil } from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const MANIFEST_PUT_DELAY_MS = 150;

const {
  nodes: [node],
} = await core.startProxiedCluster(["us-1"], {
  flags: ["--idle-timeout=2s", "--flush-interval=2s", "--max-retained-slots=50"],
});
const {
  json: { id: damagedId },
} = await core.createDatabase(node, "damaged");
for (const name of ["sleeping", "session"]) await core.createDatabase(node, name);
for (const name of ["damaged", "sleeping", "session"])
  core.requireSuccess(await runPipeline(node, name, "CREATE TABLE t(value)"));
await waitUntil(
  async () => (await core.readMetric(node, "wakedb_retained_claims")) === 3,
  30000,
  "all databases sleep",
);

let releaseTime;
node.proxy.selectFault = ({ method, url }) => {
  if (method === "PUT" && url.includes(`/layers/${damagedId}/`)) return { status: 503 };
  if (method !== "PUT" || !url.endsWith("/manifests/sleeping")) return;
  if (!releaseTime && !IS_CONTROL) runPipeline(node, "sleeping", "SELECT count(*) FROM t");
  releaseTime ??= Date.now();
  return { requestDelayMs: MANIFEST_PUT_DELAY_MS };
};
let response = core.requireSuccess(
  await runPipeline(node, "session", "CREATE TEMP TABLE cart(value)", { keepOpen: true }),
);
core.requireSuccess(await runPipeline(node, "damaged", "INSERT INTO t VALUES (1)"));
const isSuccess = () => response.status === 200 && !response.errors.some(Boolean);
for (
  const deadline = Date.now() + 60000;
  isSuccess() && !(Date.now() - releaseTime > 8000);
  await sleep(20)
) {
  if (Date.now() > deadline)
    throw new Error("the node did not release its retained claim within 60 s");
  response = await runPipeline(
    node,
    "session",
    ["INSERT INTO t VALUES (1)", "SELECT count(*) FROM cart"],
    { baton: response.baton, keepOpen: true },
  );
}
if (!releaseTime) throw new Error(`the session failed before the rotation: ${response.text}`);
const sealCount = await core.readMetric(node, "wakedb_log_fenced_streams_total");
reportVerdict(
  !isSuccess(),
  `${Date.now() - releaseTime} ms into the rotation, the session got ${response.status} ${isSuccess() ? "" : response.text.slice(0, 200)}, and the node had sealed ${sealCount} of its streams`,
);
