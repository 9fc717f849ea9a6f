import { existsSync, readFileSync, rmSync } from "node:fs";
import { join } from "node:path";

import { TestEnvironment, waitUntil, WAKEDB_PATH } from "./processes.js";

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
