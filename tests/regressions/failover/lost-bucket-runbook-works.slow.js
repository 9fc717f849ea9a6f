// Destroys a region's bucket and nodes during writes, follows "A lost bucket" in docs/backup.md with its commands as they are printed,
// and checks the restored rows. It does that in the surviving cluster, and then in a new one after the loss of the default bucket.
// CONTROL=1 stops the writers before the losses.
import { execFile } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { promisify } from "node:util";
import { IS_CONTROL, reportVerdict, waitUntil, WAKEDB } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const NAMES = ["first", "second", "-third"];
const manual = fs.readFileSync(new URL("../../../docs/backup.md", import.meta.url), "utf8");
const runbook = manual.split("## A lost bucket")[1].split("\n## ")[0];
const commands = [...runbook.matchAll(/```sh\n(.*?)```/gs)].map((match) => match[1]);

const backupHost = await ManualCluster.start({ regions: ["backup"] });
const settings = {
  backup_store: `s3://bucket-backup?endpoint=${backupHost.storeUrl}`,
  backup_interval: "100ms",
  flush_interval: "300ms",
};
const problems = [];

/** Inserts consecutive ids until a write fails. */
async function writeUntilLoss(cluster, node, name, progress) {
  while (!progress.isStopped) {
    const sql = `INSERT INTO item VALUES (${progress.acknowledgedCount + 1})`;
    if ((await cluster.runSql(node, name, sql).catch(() => ({}))).status !== 200) return;
    ++progress.acknowledgedCount;
  }
}

/** Calls `destroy` during writes, and returns the bounds of each database's row count. */
async function destroyUnderLoad(cluster, node, names, destroy) {
  const progresses = [];
  for (const name of names) {
    const { rows } = await cluster.requireSql(node, name, "SELECT count(*) FROM item");
    const initialCount = Number(rows[0][0][0]);
    progresses.push({ initialCount, acknowledgedCount: initialCount });
  }
  const writers = names.map((name, index) =>
    writeUntilLoss(cluster, node, name, progresses[index]),
  );
  for (const [index, progress] of progresses.entries()) {
    // The creation of the table has LSN 1, so a row's id is one below its commit's LSN.
    const isBackedUp = async () => {
      const status = await cluster.requireAdmin(node, "GET", `/databases/${names[index]}`);
      const { token } = status.backup_status;
      progress.backedUpCount = token ? parseInt(token.split("-")[1], 16) - 1 : 0;
      return progress.backedUpCount > progress.initialCount + 100;
    };
    await waitUntil(isBackedUp, 120000, `the backup of ${names[index]} advances`);
  }
  if (IS_CONTROL) for (const progress of progresses) progress.isStopped = true;
  await destroy();
  await Promise.all(writers);
  return progresses;
}

async function followRunbook(cluster, node, lostRegion, suffix, names, progresses) {
  fs.symlinkSync(WAKEDB, path.join(cluster.directory, "wakedb"));
  const env = {
    PATH: `${cluster.directory}:${process.env.PATH}`,
    WAKEDB_URL: node.url,
    SUFFIX: suffix,
  };
  for (const command of commands) {
    const script = command.replace("--region eu", `--region ${lostRegion}`);
    await promisify(execFile)("bash", ["-eo", "pipefail", "-c", script], {
      env,
      cwd: cluster.directory,
      timeout: 200000,
    });
  }
  const report = fs.readFileSync(path.join(cluster.directory, "restored.txt"), "utf8");
  for (const [index, name] of names.entries()) {
    const { rows } = await cluster.requireSql(
      node,
      name + suffix,
      "SELECT count(*), max(id) FROM item",
    );
    const [rowCount, lastId] = rows[0][0].map(Number);
    const { backedUpCount, acknowledgedCount } = progresses[index];
    const lastLsn = parseInt(
      report.match(new RegExp(`Restored ${name} .* commit \\w+-(\\w+)`))[1],
      16,
    );
    // The last write may have committed without its response.
    if (
      rowCount !== lastId ||
      rowCount !== lastLsn - 1 ||
      rowCount < backedUpCount ||
      rowCount > acknowledgedCount + 1
    )
      problems.push(
        `${name} has ${rowCount} rows up to id ${lastId} at LSN ${lastLsn}, expected ${backedUpCount} to ${acknowledgedCount}`,
      );
  }
  const { backups } = await cluster.requireAdmin(node, "GET", "/backups");
  if (backups.length !== names.length) problems.push(`${backups.length} backups remain`);
}

const cluster = await ManualCluster.start({ regions: ["us", "eu"], settings });
let isBucketLost = false;
const intercept = ({ url }) => (isBucketLost && url.startsWith("/bucket-eu") ? 404 : "pass");
const node = await cluster.addNode("us-1", "us", { intercept });
const lostNode = await cluster.addNode("eu-1", "eu", { intercept });
for (const name of NAMES) {
  await cluster.requireAdmin(lostNode, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(lostNode, name, "CREATE TABLE item (id INTEGER PRIMARY KEY)");
}
const regionProgresses = await destroyUnderLoad(cluster, lostNode, NAMES, () => {
  isBucketLost = true;
  return cluster.stopNode(lostNode, "SIGKILL");
});
await followRunbook(cluster, node, "eu", "-restored", NAMES, regionProgresses);

const restoredNames = NAMES.map((name) => `${name}-restored`);
const clusterProgresses = await destroyUnderLoad(cluster, node, restoredNames, () => {
  cluster.store.isStopping = true;
  cluster.store.kill("SIGKILL");
  return cluster.stopNode(node, "SIGKILL");
});
const newCluster = await ManualCluster.start({ regions: ["us"], settings });
const newNode = await newCluster.addNode("new-1", "us");
await followRunbook(newCluster, newNode, "us", "", restoredNames, clusterProgresses);

reportVerdict(
  problems.length > 0,
  problems.join("; ") || `${commands.length} commands restored each database twice`,
);
