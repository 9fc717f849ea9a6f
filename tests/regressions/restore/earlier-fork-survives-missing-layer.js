// docs/operations.md, "Damaged objects", step 3, after the newest of four layers is lost.
// CONTROL=1 flips a bit in one of its page blocks instead.
// Bug id: ops-03.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const FLUSH_COUNT = 4;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const timestamps = [];
let earlierKeys;
for (let index = 0; index < FLUSH_COUNT; ++index) {
  earlierKeys = await cluster.listKeys("us", /\/layers\//);
  await cluster.requireSql(node, "shop", [
    `CREATE TABLE t${index}(x)`,
    `INSERT INTO t${index} VALUES (randomblob(20000))`,
  ]);
  await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true });
  await sleep(50);
  timestamps.push(new Date().toISOString());
  await sleep(50);
}
const [key] = (await cluster.listKeys("us", /\/layers\//)).filter(
  (candidate) => !earlierKeys.includes(candidate),
);
const url = cluster.buildObjectUrl("us", key);
const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
bytes[5000] ^= 1;
await sendRequest(url, IS_CONTROL ? { method: "PUT", body: bytes } : { method: "DELETE" });

const verification = await cluster.runCli(node, "verify", "shop");
if (!verification.stderr.includes(key))
  throw new Error(`verify does not name ${key}: ${verification.stderr}`);
let recoveredCount = 0;
for (const [index, timestamp] of timestamps.slice(0, -1).entries()) {
  let result = await cluster.runCli(node, "fork", "shop", `copy${index}`, "--timestamp", timestamp);
  // The time of the first lost commit is unknown, so the error names the token of the last state.
  const token = /up to token (\S+)/.exec(result.stderr)?.[1];
  if (token) result = await cluster.runCli(node, "fork", "shop", `copy${index}`, "--token", token);
  if (result.exitCode === 0) result = await cluster.runCli(node, "verify", `copy${index}`);
  const { rows } = await cluster.runSql(node, `copy${index}`, "SELECT count(*) FROM sqlite_schema");
  if (result.exitCode === 0 && rows[0][0][0] === `${index + 1}`) ++recoveredCount;
  console.log(
    `fork at a time after flush ${index + 1}: exit code ${result.exitCode} ${result.stderr}`,
  );
}
reportVerdict(
  recoveredCount !== FLUSH_COUNT - 1,
  `${recoveredCount} of ${FLUSH_COUNT - 1} states from before the damaged layer can be forked; their layers are intact`,
);
