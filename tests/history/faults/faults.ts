import { cp, readdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { type Random, sendHttpRequest } from "../support.js";
import { getRegion } from "./cluster.js";
import type { Fault } from "./driver.js";
import type { ServerProcess } from "./server-process.js";
import { STORE_NAME } from "./stores.js";

/** Faults that stop a node. One can overlap with one of `ENVIRONMENT_FAULTS`. */
export const NODE_FAULTS: Record<string, Fault> = {
  kill: async (driver, target) => {
    await restartProcess(target.node, () => driver.waitForTakeover(target));
  },
  "kill-all": async ({ cluster }) => {
    await Promise.all(cluster.nodes.map((node) => restartProcess(node)));
  },
  terminate: async (_, { node }) => {
    await node.stop("SIGTERM");
    await node.start();
  },
  "short-pause": (driver, { node }) => node.pauseDuring(driver.waitRandomTime),
  "long-pause": (driver, target) =>
    target.node.pauseDuring(() => Promise.all([sleep(30_000), driver.waitForTakeover(target)])),
  // Clients still reach the deposed owner while its successor accepts writes.
  isolate: (driver, target) =>
    driver.blockTraffic(
      (...names) => names.includes(target.node.name),
      async () => {
        await driver.waitForTakeover(target);
        await sleep(2000);
      },
    ),
  "empty-disk": (_, { node }) => restartProcess(node, () => removeDirectory(node.dataDirectory)),
  "corrupt-disk": ({ random }, { node }) =>
    restartProcess(node, () => corruptFiles(node.dataDirectory, random)),
  "old-disk": async (driver, { node }) => {
    const backupDirectory = `${node.dataDirectory}.backup`;
    await restartProcess(node, () => cp(node.dataDirectory, backupDirectory, { recursive: true }));
    await driver.waitRandomTime();
    await restartProcess(node, async () => {
      await removeDirectory(node.dataDirectory);
      await rename(backupDirectory, node.dataDirectory);
    });
  },
};

export const ENVIRONMENT_FAULTS: Record<string, Fault> = {
  "partition-peers": createPeerPartition((node, ...names) => names.includes(node)),
  "partition-to-peers": createPeerPartition((node, sender) => sender === node),
  "partition-from-peers": createPeerPartition((node, _, receiver) => receiver === node),
  "partition-regions": createPeerPartition(
    (_, sender, receiver) => getRegion(sender) !== getRegion(receiver),
  ),
  "partition-to-store": (driver, { node }) =>
    driver.blockTraffic((sender, receiver) => sender === node.name && receiver === STORE_NAME),
  "partition-from-store": (driver, { node }) =>
    driver.blockTraffic((sender, receiver) => sender === STORE_NAME && receiver === node.name),
  "store-pause": (driver) => driver.cluster.store.pauseDuring(driver.waitRandomTime),
  "store-restart": (driver) => restartProcess(driver.cluster.store, driver.waitRandomTime),
  "store-faulty": async ({ cluster }) => {
    await setStoreProfile(cluster.store, "faulty");
    await sleep(8000);
    await setStoreProfile(cluster.store, cluster.options.storeProfile);
  },
  "store-full-disk": (driver) => fillDisks([driver.cluster.store], driver.waitRandomTime),
  "full-disk": (driver) => fillDisks(driver.cluster.nodes, driver.waitRandomTime),
  // The offsets stay until the next jump, so later faults happen with skewed clocks.
  "clock-jump": async ({ cluster, random }) => {
    for (const server of [cluster.store, ...cluster.nodes]) {
      const seconds = random.drawElement([5, 600, 40 * 86_400]);
      server.setClockOffset(random.drawBoolean() ? seconds : -seconds);
      await sleep(300);
    }
  },
};

/** Environment faults that run only if `--faults` names them. */
export const OPTIONAL_FAULTS: Record<string, Fault> = {
  // No lease arrives in time, so each read needs a store request of its own.
  "slow-store": ({ cluster }) =>
    cluster.network.delayTraffic(
      (sender) => sender === STORE_NAME,
      1000,
      () => sleep(8000),
    ),
  // The node still writes heartbeats, and must resign.
  "slow-store-path": (driver, target) =>
    driver.cluster.network.delayTraffic(
      (sender, receiver) => sender === STORE_NAME && receiver === target.node.name,
      1000,
      () => driver.waitForTakeover(target),
    ),
  // The other region must take over, and hand back while the workload continues.
  "region-loss": async (driver, target) => {
    const region = getRegion(target.node.name);
    const nodes = driver.cluster.nodes.filter(({ name }) => getRegion(name) === region);
    await Promise.all(nodes.map((node) => node.stop("SIGKILL")));
    await driver.waitForTakeover(target);
    await sleep(3000);
    await Promise.all(nodes.map((node) => node.start()));
    await sleep(10_000);
  },
  // One end must resign.
  "broken-link": (driver) =>
    driver.blockTraffic(
      (...names) => names.includes("us-node1") && names.includes("us-node2"),
      () => sleep(8000),
    ),
  // Shorter than idle_transaction_timeout, so a transaction outlives the failure of its request.
  "reset-peers": async ({ cluster: { network, nodes }, random }, { node: owner }) => {
    for (let count = 0; count < 8; count++) {
      const { name } = random.drawElement(nodes);
      const isReset = random.drawElement<(names: string[]) => boolean>([
        (names) => names.includes(name),
        (names) => !names.includes(owner.name),
      ]);
      await network.resetConnections(
        (...names) => isReset(names) && !names.includes(STORE_NAME),
        () => sleep(100 + random.drawInteger(1000)),
      );
      await sleep(300);
    }
  },
};

/** Replaces the previous release on one node, after a drain or a crash. */
export const upgradeNode: Fault = async ({ cluster: { nodes, options }, random }) => {
  const node = random.drawPermutation(nodes).find(({ binary }) => binary !== options.binary);
  if (!node) return;
  await node.stop(random.drawElement(["SIGTERM", "SIGKILL"]));
  node.binary = options.binary;
  node.addedArguments = ["--public-url=http://*"];
  await node.start();
};

function createPeerPartition(
  isBlocked: (node: string, sender: string, receiver: string) => boolean,
): Fault {
  return (driver, { node }) =>
    driver.blockTraffic(
      (...names) => !names.includes(STORE_NAME) && isBlocked(node.name, ...names),
    );
}

async function restartProcess(server: ServerProcess, whileStopped?: () => Promise<void>) {
  await server.stop("SIGKILL");
  await whileStopped?.();
  await server.start();
}

async function fillDisks(servers: ServerProcess[], whileFull: () => Promise<void>) {
  for (const server of servers) server.setDiskFull(true);
  await whileFull();
  for (const server of servers) server.setDiskFull(false);
}

async function setStoreProfile(store: ServerProcess, profile: string): Promise<void> {
  const { status } = await sendHttpRequest("PUT", `${store.url}/_profile`, profile, {
    connection: "close",
  });
  if (status < 200 || status >= 300) throw new Error(`PUT /_profile ${profile} returned ${status}`);
}

function removeDirectory(directory: string): Promise<void> {
  return rm(directory, { recursive: true, force: true });
}

/** Overwrites about one byte per KiB of each file, and truncates some files. */
async function corruptFiles(directory: string, random: Random): Promise<void> {
  for (const entry of await readdir(directory, { withFileTypes: true })) {
    const path = join(directory, entry.name);
    if (entry.isDirectory()) await corruptFiles(path, random);
    if (!entry.isFile()) continue;
    const contents = await readFile(path);
    for (let count = 0; count < contents.length / 1024; count++) {
      contents[random.drawInteger(contents.length)] = random.drawInteger(256);
    }
    const size = random.drawBoolean(0.25) ? random.drawInteger(contents.length) : contents.length;
    await writeFile(path, contents.subarray(0, size));
  }
}
