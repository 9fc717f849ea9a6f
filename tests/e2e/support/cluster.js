import { execFileSync } from "node:child_process";
import { existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";

import { findFreeAddress, TestEnvironment, waitUntil, WAKEDB_PATH } from "./processes.js";

/** Runs `wakedb dev FLAGS` on free ports until the test ends. */
export function startCluster(context, ...flags) {
  return startClusterWithBinary(context, WAKEDB_PATH, ...flags);
}

export async function startClusterWithBinary(context, binaryPath, ...flags) {
  const environment = new TestEnvironment(context);
  const { directory } = environment;
  const descriptionPath = join(directory, "cluster.json");
  await environment.startServer(
    [binaryPath, "dev", "--data-dir", directory, "--base-port=0", ...flags],
    () => existsSync(descriptionPath),
  );
  return {
    directory,
    ...JSON.parse(readFileSync(descriptionPath)),
    async killAndWipeNode(node, signal = "SIGKILL") {
      process.kill(node.pid, signal);
      await waitUntil(`${node.id} exits`, () => !existsSync(`/proc/${node.pid}`));
      rmSync(join(directory, "nodes", node.id), { recursive: true });
    },
    async restartNode(node) {
      const isReady = async () => (await fetch(`${node.url}/readyz`)).ok;
      node.pid = (await environment.startServer(node.argv, isReady)).child.pid;
    },
  };
}

/** Starts a node that requires tokens in each of `regions`, which can repeat. */
export async function startClusterWithTokens(context, regions = ["us", "eu"], nodeFlags = []) {
  const environment = new TestEnvironment(context);
  const runWakedb = (...args) =>
    execFileSync(WAKEDB_PATH, args, { cwd: environment.directory, encoding: "utf8" }).trim();
  runWakedb("token", "generate-keys");
  const storeAddress = await findFreeAddress();
  await environment.startServer(
    [WAKEDB_PATH, "store", "--data-dir=store", `--listen=${storeAddress}`, "--bucket=wakedb"],
    async () => (await fetch(`http://${storeAddress}/_stats`)).ok,
  );
  const nodes = [];
  for (const region of regions) {
    const address = await findFreeAddress();
    const id = `${region}-${nodes.length}`;
    const flags = `--node-id=${id} --region=${region} --threads=2 --data-dir=${id}
      --store=s3://wakedb --store-endpoint=http://${storeAddress}
      --listen=${address} --public-url=http://${address} --peer-listen=127.0.0.1:0
      --jwt-public-key-file=jwt-public.pem --cluster-secret-file=cluster-secret`.split(/\s+/);
    await environment.startServer(
      [WAKEDB_PATH, "serve", ...flags, ...nodeFlags],
      async () => (await fetch(`http://${address}/readyz`)).ok,
      { AWS_ACCESS_KEY_ID: "test", AWS_SECRET_ACCESS_KEY: "test", AWS_SESSION_TOKEN: undefined },
    );
    nodes.push({ id, region, url: `http://${address}` });
  }
  return { environment, nodes, createToken: (...flags) => runWakedb("token", "create", ...flags) };
}
