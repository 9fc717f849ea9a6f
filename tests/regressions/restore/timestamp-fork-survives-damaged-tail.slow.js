// A database's last flushed commit is older than retention_period. It commits again, its owner crashes, and the log segment is damaged.
// docs/operations.md, "Damaged objects", step 3: fork at a time before the damaged commits, or at the token that the error names.
// CONTROL=1 omits the damage. OBJECT=tail damages the inherited tail of a takeover, whose key is that of a layer.
// Bug id: ops-38.
import { IS_CONTROL, reportVerdict, sendRequest, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ settings: { retention_period: "15s" } });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
await sleep(50);
const timeBeforeFlushedCommit = new Date().toISOString();
await cluster.requireSql(node, "shop", "INSERT INTO item VALUES ('flushed')");
await cluster.requireAdmin(node, "POST", "/databases/shop/sleep", {});
await sleep(17000);
const timeBeforeDamagedCommit = new Date().toISOString();
await sleep(50);
await cluster.requireSql(node, "shop", "INSERT INTO item VALUES (randomblob(3000))");
await cluster.stopNode(node, "SIGKILL");
let keys = await cluster.listKeys("us", /\/log\/\w+\/\d+$/);
if (process.env.OBJECT === "tail") {
  const layerKeys = await cluster.listKeys("us", /\/layers\//);
  await cluster.startNode(node);
  await cluster.requireSql(node, "shop", "SELECT count(*) FROM item");
  await cluster.stopNode(node, "SIGKILL");
  keys = (await cluster.listKeys("us", /\/layers\//)).filter((key) => !layerKeys.includes(key));
}
for (const key of IS_CONTROL ? [] : keys) {
  const url = cluster.buildObjectUrl("us", key);
  const bytes = Buffer.from(await (await fetch(url)).arrayBuffer());
  if (bytes.length < 3000) continue;
  bytes[bytes.length - 1000] ^= 1;
  await sendRequest(url, { method: "PUT", body: bytes });
}
await cluster.startNode(node);

async function runCommand(...args) {
  const result = await cluster.runCli(node, ...args);
  console.log(`db ${args.join(" ")}: exit ${result.exitCode} ${result.stderr}`);
  return result;
}
await runCommand("verify", "shop");
let fork = await runCommand("fork", "shop", "copy", "--timestamp", timeBeforeDamagedCommit);
const token =
  /token ([\w.:-]+)/.exec(fork.stderr)?.[1] ??
  (await cluster.requireAdmin(node, "GET", "/databases/shop")).token;
if (fork.exitCode !== 0 && token) fork = await runCommand("fork", "shop", "copy", "--token", token);
if (fork.exitCode !== 0)
  fork = await runCommand("fork", "shop", "copy", "--timestamp", timeBeforeFlushedCommit);
const { rows } = await cluster.runSql(node, "copy", "SELECT value FROM item");
reportVerdict(
  `${rows[0]}` !== "flushed",
  `the last fork exited with ${fork.exitCode}, and the token of the error or status is ${token}`,
);
