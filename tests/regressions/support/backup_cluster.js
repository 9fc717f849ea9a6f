// `wakedb serve` processes with a backup_store, on one `wakedb store`.
import { execFile } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import path from "node:path";

import {
  createTemporaryDirectory,
  findFreePort,
  PROJECT_DIRECTORY,
  runPipeline,
  sendAdmin,
  sendRequest,
  waitUntil,
  WAKEDB,
} from "./harness.js";
import * as processes from "./serve_processes.js";

export const formatBucketUrl = (bucket, port) => `s3://${bucket}?endpoint=http://127.0.0.1:${port}`;

/** Starts or restarts `node`, and waits until it is ready. */
export async function launchNode(node) {
  Object.assign(
    node,
    processes.spawnProcess(node.logName, [node.binary, ...node.commandArguments]),
  );
  await waitUntil(
    async () => {
      if (node.child.exitCode !== null)
        throw new Error(`${node.id} exited: ${node.readLog().slice(-600)}`);
      return (await sendRequest(`${node.url}/readyz`, { timeoutMs: 2000 })).status === 200;
    },
    60000,
    `${node.id} is ready`,
  );
  return node;
}

/** `stores` maps regions to bucket URLs, and its first entry is the default `store`. */
export async function startNode(
  id,
  { region = "us", stores, backupStore, flags = [], binary = WAKEDB, memoryLimit = "1GiB" },
) {
  const port = await findFreePort();
  const [[, defaultStore], ...regionStores] = Object.entries(stores);
  const commandArguments = [
    "serve",
    "--insecure-dev",
    `--node-id=${id}`,
    `--region=${region}`,
    `--listen=127.0.0.1:${port}`,
    `--data-dir=${id}-${port}`,
    `--store=${defaultStore}`,
    ...regionStores.map(([name, url]) => `--region-store=${name}=${url}`),
    ...(backupStore ? [`--backup-store=${backupStore}`] : []),
    "--threads=2",
    `--memory-limit=${memoryLimit}`,
    ...flags,
  ];
  return launchNode({
    id,
    region,
    binary,
    commandArguments,
    logName: `${id}-${port}`,
    url: `http://127.0.0.1:${port}`,
  });
}

export async function stopNode(node, signal = "SIGKILL") {
  if (node.child.exitCode !== null || node.child.signalCode !== null) return;
  const exited = once(node.child, "exit");
  node.child.kill(signal);
  await exited;
}

/** Returns the response body, and throws unless the status is 2xx. */
export async function requireAdmin(node, method, adminPath, body) {
  const response = await sendAdmin(node, method, adminPath, body);
  if (response.status < 200 || response.status > 299)
    throw new Error(`${method} ${adminPath}: ${response.status} ${response.text}`);
  return response.json;
}

export async function requireSql(node, database, statements) {
  const response = await runPipeline(node, database, statements);
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`${database}: ${response.status} ${response.text.slice(0, 400)}`);
  return response;
}

/** Waits until `backup_status` has the database's last commit, and returns the status. */
export async function waitForBackup(node, name, timeoutMs = 60000) {
  let status;
  await waitUntil(
    async () => {
      status = await requireAdmin(node, "GET", `/databases/${name}`);
      return (
        status.backup_status?.state === "active" && status.backup_status.token === status.token
      );
    },
    timeoutMs,
    `the backup of ${name} is current`,
  );
  return status;
}

/** Runs `script` in sh, with `wakedb` in PATH and WAKEDB_URL set to `node`. */
export function runShell(
  node,
  script,
  { variables = {}, timeoutMs = 30000, binary = WAKEDB } = {},
) {
  // The file name of `binary` may differ.
  const binaryDirectory = createTemporaryDirectory();
  fs.symlinkSync(binary, path.join(binaryDirectory, "wakedb"));
  const env = {
    PATH: `${binaryDirectory}:${process.env.PATH}`,
    WAKEDB_URL: node.url,
    ...variables,
  };
  return new Promise((resolve) => {
    execFile(
      "timeout",
      ["-s", "KILL", `${timeoutMs / 1000}`, "sh", "-c", script],
      { cwd: processes.directory, env },
      (error, stdout, stderr) =>
        resolve({ status: error ? (error.code ?? error.signal) : 0, stdout, stderr }),
    );
  });
}

/** Returns the shell blocks of "A lost bucket" in docs/backup.md, in their order. */
export function readLostBucketCommands() {
  const section = fs
    .readFileSync(path.join(PROJECT_DIRECTORY, "docs/backup.md"), "utf8")
    .split("## A lost bucket")[1]
    .split("\n## ")[0];
  return [...section.matchAll(/```sh\n(.*?)```/gs)].map(([, block]) => block);
}

/** Runs those blocks until one exceeds its timeout, or with `stopsAtFailure` fails. Returns their results. */
export async function runLostBucketProcedure(node, suffix, { stopsAtFailure = false } = {}) {
  const results = [];
  for (const command of readLostBucketCommands()) {
    const result = await runShell(node, command, { variables: { SUFFIX: suffix } });
    console.log(
      `$ ${command.trim()}\n${result.stdout}${result.stderr}exit status ${result.status}`,
    );
    results.push(result);
    if (
      result.status === "SIGKILL" ||
      result.status === 137 ||
      (stopsAtFailure && result.status !== 0)
    )
      break;
  }
  return results;
}

/** Returns the keys in `bucket` that match `pattern`. */
export async function listKeys(port, bucket, pattern) {
  const keys = [];
  for (let isTruncated = true; isTruncated;) {
    const startAfter = encodeURIComponent(keys.at(-1) ?? "");
    const { text } = await sendRequest(
      `http://127.0.0.1:${port}/${bucket}?list-type=2&start-after=${startAfter}`,
    );
    keys.push(...[...text.matchAll(/<Key>(.*?)<\/Key>/g)].map(([, key]) => key));
    isTruncated = text.includes("<IsTruncated>true");
  }
  return keys.filter((key) => pattern.test(key));
}
