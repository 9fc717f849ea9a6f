// Runs the commands of "A lost bucket" in docs/backup.md as they are printed. Each step fails once, and the later steps
// run nevertheless. No database may lose its last copy, and the repeated steps must recover each. CONTROL=1 omits those runs.
import fs from "node:fs";
import * as cluster from "../support/backup_cluster.js";
import { IS_CONTROL, reportVerdict, runPipeline, waitUntil } from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const { formatBucketUrl, requireAdmin, requireSql, waitForBackup } = cluster;
// Step 4 must not end within it.
const WAIT_TIMEOUT_MS = 4000;
const LONG_NAME = "n".repeat(125);
const [listCommand, restoreCommand, waitCommand, eraseCommand] = cluster.readLostBucketCommands();

const port = await processes.startLocalStore(["us", "eu", "ap", "backup"]);
let failingRequests = [/^PUT .*\/relocated\//];
const proxyPort = await processes.startStoreProxy(port, ({ method, url, forward, respond }) =>
  failingRequests.some((pattern) => pattern.test(`${method} ${url}`))
    ? respond(404, {}, "<Error><Code>NoSuchBucket</Code></Error>")
    : forward(),
);
const setFaults = (...patterns) => (failingRequests = [/^\w+ \/eu\b/, ...patterns]);
const regions = ["us", "eu", "ap"];
const options = {
  stores: Object.fromEntries(regions.map((region) => [region, formatBucketUrl(region, proxyPort)])),
  backupStore: formatBucketUrl("backup", proxyPort),
  flags: ["--backup-region=eu", "--collection-stream-pass-interval=1s"],
};
const nodes = [];
for (const region of regions)
  nodes.push(await cluster.startNode(`${region}-1`, { region, ...options }));
const [usNode, euNode] = nodes;
await processes.waitForMembership(nodes);

// Step 3 cannot restore the last three.
const names = ["plain", "moved", "restricted", "tested", LONG_NAME];
const ids = new Map();
for (const name of [...names, "intact"]) {
  const settings = name === "restricted" ? { allowed_regions: ["eu", "ap"] } : {};
  const node = name === "intact" ? usNode : euNode;
  await requireAdmin(node, "PUT", `/databases/${name}`, settings);
  await requireSql(node, name, ["CREATE TABLE t(name)", `INSERT INTO t VALUES ('${name}')`]);
  await requireAdmin(node, "POST", `/databases/${name}/sleep`, {});
  ids.set(name, (await waitForBackup(node, name)).id);
}
// This test restore had every commit.
const fromBackup = (name) => ({ from_backup: { database: name, id: ids.get(name) } });
await requireAdmin(usNode, "PUT", "/databases/tested-restored", fromBackup("tested"));
await requireSql(usNode, "tested-restored", "DELETE FROM t");
await waitForBackup(usNode, "tested-restored");
await requireAdmin(usNode, "PATCH", "/databases/moved", { primary_region: "us" });
await waitUntil(
  async () =>
    (await requireAdmin(usNode, "GET", "/backups?name=moved")).backups[0].primary_region === "us",
  60000,
  "the backup shows the move",
);
setFaults();
await cluster.stopNode(euNode);

function expect(condition, problem) {
  if (!condition) reportVerdict(true, problem);
}
async function runStep(command, { timeoutMs = 180000, url = usNode.url } = {}) {
  const variables = { SUFFIX: "-restored", WAKEDB_URL: url };
  const result = await cluster.runShell(usNode, command, { variables, timeoutMs });
  console.log(`$ ${command.trim()}\n${result.stdout}${result.stderr}exit status ${result.status}`);
  return result.status === 0;
}
async function listRemainingNames() {
  const { backups } = await requireAdmin(usNode, "GET", "/backups");
  return names.filter((name) => backups.some(({ id }) => id === ids.get(name)));
}
async function expectNoErasure(failure) {
  if (IS_CONTROL) return;
  expect(!(await runStep(waitCommand, { timeoutMs: WAIT_TIMEOUT_MS })), `step 4 ends ${failure}`);
  expect(!(await runStep(eraseCommand)), `step 5 succeeds ${failure}`);
  const remainingNames = await listRemainingNames();
  expect(remainingNames.length === names.length, `only ${remainingNames} have a backup ${failure}`);
}

for (const pattern of IS_CONTROL ? [] : [/^GET \/backup\b/, /^GET .*\/catalog\//]) {
  setFaults(pattern);
  expect(!(await runStep(listCommand)), `step 2 succeeds although ${pattern} fails`);
}
setFaults();
expect(await runStep(listCommand), "step 2 fails");
const listedNames = fs.readFileSync(`${processes.directory}/lost.txt`, "utf8").match(/^\S+/gm);
expect(`${listedNames?.sort()}` === `${[...names].sort()}`, `step 2 lists ${listedNames}`);
await expectNoErasure("without step 3");

setFaults(/^PUT .*\/manifests\//);
expect(!(await runStep(restoreCommand)), "step 3 succeeds without manifests");
await expectNoErasure("after a failed step 3");

// The copies of a restored database's layers have epoch 0.
const layerCopies = /^PUT \/us\/.*\/layers\/\w+\/0-/;
const backupLayers = /^PUT \/backup\/.*\/layers\//;
setFaults(layerCopies, backupLayers);
expect(!(await runStep(restoreCommand)), "step 3 reports no failure");
await requireSql(usNode, "plain-restored", "SELECT name FROM t");
await expectNoErasure("before the layers are copied");
setFaults(backupLayers);
await waitUntil(
  async () =>
    !(await requireAdmin(usNode, "GET", "/databases/plain-restored")).backup_status.restore_pending,
  120000,
  "the layers are copied",
);
await expectNoErasure("before the new backups are complete");

setFaults();
const restoredNames = new Map(names.slice(0, 2).map((name) => [name, `${name}-restored`]));
await waitUntil(
  async () => (await runStep(eraseCommand), (await listRemainingNames()).length <= 3),
  120000,
  "step 5 erases the backups of the restored databases",
);
const remainingNames = await listRemainingNames();
expect(`${remainingNames}` === `${names.slice(2)}`, `only ${remainingNames} have a backup`);

for (const [index, name] of remainingNames.entries()) {
  restoredNames.set(name, `manual-${index}`);
  const body = { ...fromBackup(name), primary_region: "ap" };
  await requireAdmin(usNode, "PUT", `/databases/manual-${index}`, body);
}
expect(await runStep(listCommand), "the repeated step 2 fails");
const stoppedNode = { timeoutMs: WAIT_TIMEOUT_MS, url: euNode.url };
expect(!(await runStep(waitCommand, stoppedNode)), "step 4 ends without a node");
expect(await runStep(waitCommand), "step 4 does not end");
expect(await runStep(eraseCommand), "step 5 fails");
expect((await listRemainingNames()).length === 0, "step 5 leaves a backup");
for (const [name, restoredName] of restoredNames) {
  const { rows } = await runPipeline(usNode, restoredName, "SELECT name FROM t");
  expect(rows[0]?.[0]?.[0] === name, `${restoredName} lacks the row of ${name}`);
  await waitForBackup(usNode, restoredName);
}
reportVerdict(false, `${names.length} databases are restored after a failure of each step`);
