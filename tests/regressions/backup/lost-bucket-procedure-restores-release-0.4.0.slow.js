// A cluster of release 0.4.0 loses its default bucket, and a new cluster runs "A lost bucket" in docs/backup.md.
// Its backups name no cluster, and it has missed the deletion of a reused name. CONTROL=1 omits that reuse.
import * as cluster from "../support/backup_cluster.js";
import { getReleasePath, IS_CONTROL, reportVerdict, runPipeline } from "../support/harness.js";
import { startLocalStore, startStoreProxy } from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql, waitForBackup } = cluster;
const port = await startLocalStore(["lost", "replacement", "backup"]);
let refusedId;
const backupPort = await startStoreProxy(port, ({ method, url, forward, respond }) =>
  method === "PUT" && url.endsWith(`/backups/${refusedId}`) ? respond(403, {}, "") : forward(),
);
const oldNode = await cluster.startNode("lost-1", {
  region: "eu",
  stores: { eu: formatBucketUrl("lost", port) },
  backupStore: formatBucketUrl("backup", backupPort),
  binary: getReleasePath("0.4.0"),
});
async function createDatabase(name) {
  await requireAdmin(oldNode, "PUT", `/databases/${name}`, {});
  await requireSql(oldNode, name, ["CREATE TABLE t(value)", "INSERT INTO t VALUES ('layer')"]);
  await requireAdmin(oldNode, "POST", `/databases/${name}/sleep`, {});
  await requireSql(oldNode, name, "INSERT INTO t VALUES ('log')");
  return (await waitForBackup(oldNode, name)).id;
}
await createDatabase("shop");
const reusedIds = [];
if (!IS_CONTROL) {
  refusedId = await createDatabase("reused");
  await requireAdmin(oldNode, "DELETE", "/databases/reused");
  reusedIds.push(refusedId, await createDatabase("reused"));
}
await cluster.stopNode(oldNode);

const newNode = await cluster.startNode("replacement-1", {
  stores: { us: formatBucketUrl("replacement", port) },
  backupStore: formatBucketUrl("backup", port),
});
const results = [];
for (const command of cluster.readLostBucketCommands()) {
  const options = { variables: { SUFFIX: "" }, timeoutMs: 180000 };
  results.push(await cluster.runShell(newNode, command, options));
}
const problems = [];
const [listing, ...laterResults] = results;
if (!IS_CONTROL && (listing.status === 0 || !/omitted.*: reused\./.test(listing.stderr)))
  problems.push(`step 2 does not report the reused name: ${listing.stderr.trim()}`);
for (const { status, stderr } of laterResults) if (status !== 0) problems.push(stderr.trim());
const { rows } = await runPipeline(newNode, "shop", "SELECT value FROM t");
if (`${rows[0]}` !== "layer,log") problems.push(`shop has the rows [${rows[0]}]`);
const { backups } = await requireAdmin(newNode, "GET", "/backups");
const oldIds = backups.filter(({ local }) => !local).map(({ id }) => id);
if (`${oldIds.sort()}` !== `${reusedIds.sort()}`)
  problems.push(`${oldIds.length} old backups remain, not ${reusedIds.length}`);
reportVerdict(problems.length > 0, problems.join("; ") || "each unambiguous name is restored");
