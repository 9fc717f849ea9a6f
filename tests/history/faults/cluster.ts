import { join, resolve } from "node:path";
import { sendHttpRequest, waitUntil } from "../support.js";
import { Network } from "./network.js";
import { allocatePort } from "./ports.js";
import { ServerProcess } from "./server-process.js";

const NODE_NAMES = ["us-node1", "us-node2", "us-node3", "eu-node1", "eu-node2"];
const REGIONS = [...new Set(NODE_NAMES.map(getRegion))];
const REGION_RTT_MS = 30;
export const STORE_NAME = "store";
export const STORE_PROFILE = "express";

/** Flags of `wakedb serve`. `short` makes background work that is normally rare continuous. */
export const SETTINGS: Record<string, string[]> = {
  default: [],
  short: [
    "--idle-timeout=300ms",
    "--flush-interval=500ms",
    "--flush-tail-bytes=65536",
    "--trim-interval=200ms",
    "--segment-delete-delay=100ms",
    "--log-window=4",
    "--lease-duration=300ms",
    "--memory-cache-bytes=8388608",
    "--max-write-set-memory-bytes=65536",
    "--block-bytes=16384",
    "--base-layer-bytes=1048576",
    "--retention-period=3s",
    "--collection-grace-period=2s",
    "--collection-step-interval=10ms",
    "--collection-pass-interval=1s",
    "--collection-stream-pass-interval=1s",
  ],
};

export interface ClusterOptions {
  binary: string;
  directory: string;
  nodeFlags: string[];
  useFakeClock: boolean;
}

/** Real processes whose peer and store traffic passes through `network`. Clients connect directly. */
export interface Cluster {
  network: Network;
  store: ServerProcess;
  nodes: ServerProcess[];
}

export function getRegion(nodeName: string): string {
  return nodeName.replace(/-.*/, "");
}

/** Returns the response to a GET below /admin/v1, or undefined if `node` gives none in 2 s. */
export async function queryAdminApi<T>(node: ServerProcess, path: string): Promise<T | undefined> {
  const url = `${node.url}/admin/v1/${path}`;
  const { status, body } = await sendHttpRequest("GET", url, undefined, {}, 2000);
  return status === 200 ? (JSON.parse(body.toString()) as T) : undefined;
}

export async function startCluster(options: ClusterOptions): Promise<Cluster> {
  const network = new Network();
  const createProcess = (name: string, port: number, subcommand: string, flags: string[]) => {
    const dataDirectory = join(options.directory, name);
    const address = `127.0.0.1:${port}`;
    return new ServerProcess({
      name,
      url: `http://${address}`,
      readinessPath: name === STORE_NAME ? "/_stats" : "/readyz",
      dataDirectory,
      command: [
        options.binary,
        subcommand,
        `--listen=${address}`,
        `--data-dir=${dataDirectory}`,
        ...flags,
      ],
      timerLibrary: options.useFakeClock
        ? resolve(options.binary, "../libmonotonic_timers.so")
        : undefined,
    });
  };

  const storePort = await allocatePort();
  const store = createProcess(STORE_NAME, storePort, "store", [
    `--profile=${STORE_PROFILE}`,
    ...["catalog", ...REGIONS].map((bucket) => `--bucket=wakedb-${bucket}`),
  ]);
  await store.start();

  const startNode = async (name: string) => {
    const peerPort = await allocatePort();
    const peerNames = NODE_NAMES.filter((peerName) => peerName !== name);
    const remoteRegions = REGIONS.filter((region) => region !== getRegion(name));
    const node = createProcess(name, await allocatePort(), "serve", [
      "--insecure-dev",
      "--threads=3",
      `--node-id=${name}`,
      `--region=${getRegion(name)}`,
      `--peer-listen=127.0.0.1:${peerPort}`,
      `--advertise-peer-address=127.0.0.1:${await network.startProxy(peerNames, name, peerPort)}`,
      `--store-endpoint=http://127.0.0.1:${await network.startProxy([name], STORE_NAME, storePort)}`,
      "--store=s3://wakedb-catalog",
      ...REGIONS.map((region) => `--region-store=${region}=s3://wakedb-${region}`),
      ...remoteRegions.map((region) => `--simulated-rtt-ms=${region}=${REGION_RTT_MS}`),
      ...options.nodeFlags,
    ]);
    await node.start();
    const seesAllNodes = async () =>
      (await queryAdminApi<{ nodes: unknown[] }>(node, "nodes"))?.nodes.length ===
      NODE_NAMES.length;
    if (!(await waitUntil(seesAllNodes, 60_000)))
      throw new Error(`${name} does not list all nodes`);
    return node;
  };
  return { network, store, nodes: await Promise.all(NODE_NAMES.map(startNode)) };
}
