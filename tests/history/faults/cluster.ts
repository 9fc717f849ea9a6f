import { execFileSync } from "node:child_process";
import { join, resolve } from "node:path";
import { sendHttpRequest, waitUntil } from "../support.js";
import { Network } from "./network.js";
import { allocatePort } from "./ports.js";
import { ServerProcess } from "./server-process.js";
import { createLocalStore, createMinioStore, STORE_NAME } from "./stores.js";

const NODE_NAMES = ["us-node1", "us-node2", "us-node3", "eu-node1", "eu-node2"];
const REGIONS = [...new Set(NODE_NAMES.map(getRegion))];
const REGION_RTT_MS = 30;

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
  /** The nodes run it until the `upgrade` fault replaces it with `binary`. */
  previousBinary?: string;
  /** Replaces `wakedb store`. */
  minioBinary?: string;
  storeProfile: string;
  directory: string;
  nodeFlags: string[];
  useFakeClock: boolean;
}

/** Real processes whose peer and store traffic passes through `network`. Clients connect directly. */
export interface Cluster {
  options: ClusterOptions;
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
  const token = process.env.WAKEDB_TOKEN;
  const headers = token ? { authorization: `Bearer ${token}` } : {};
  const { status, body } = await sendHttpRequest("GET", url, undefined, headers, 2000);
  return status === 200 ? (JSON.parse(body.toString()) as T) : undefined;
}

/** Creates keys in `directory`, and sets WAKEDB_TOKEN. Returns the flags that a node needs. */
export function setUpAuthentication(binary: string, directory: string): string[] {
  const runTokenCommand = (...flags: string[]) =>
    execFileSync(resolve(binary), ["token", ...flags], { cwd: directory, encoding: "utf8" });
  runTokenCommand("generate-keys");
  process.env.WAKEDB_TOKEN = runTokenCommand("create", "--admin", "--all-databases").trim();
  return [
    `--jwt-public-key-file=${join(directory, "jwt-public.pem")}`,
    `--cluster-secret-file=${join(directory, "cluster-secret")}`,
  ];
}

export async function startCluster(options: ClusterOptions): Promise<Cluster> {
  const network = new Network();
  const buckets = ["catalog", ...REGIONS].map((bucket) => `wakedb-${bucket}`);
  const storeDirectory = join(options.directory, STORE_NAME);
  const timerLibrary = options.useFakeClock
    ? resolve(options.binary, "../libmonotonic_timers.so")
    : undefined;
  const store = await (options.minioBinary
    ? createMinioStore(options.minioBinary, storeDirectory, buckets)
    : createLocalStore(
        options.binary,
        options.storeProfile,
        storeDirectory,
        buckets,
        timerLibrary,
      ));
  await store.server.start();

  const startNode = async (name: string) => {
    const peerPort = await allocatePort();
    const peerNames = NODE_NAMES.filter((peerName) => peerName !== name);
    const remoteRegions = REGIONS.filter((region) => region !== getRegion(name));
    const address = `127.0.0.1:${await allocatePort()}`;
    const dataDirectory = join(options.directory, name);
    const flags = [
      `--listen=${address}`,
      `--data-dir=${dataDirectory}`,
      // The previous release has no disk cache.
      ...(options.previousBinary ? [] : [`--cache-dir=${join(dataDirectory, "cache")}`]),
      "--threads=3",
      `--node-id=${name}`,
      `--region=${getRegion(name)}`,
      `--peer-listen=127.0.0.1:${peerPort}`,
      `--advertise-peer-address=127.0.0.1:${await network.startProxy(peerNames, name, peerPort)}`,
      `--store-endpoint=${store.origin}:${await network.startProxy([name], STORE_NAME, store.port)}`,
      "--store=s3://wakedb-catalog",
      ...REGIONS.map((region) => `--region-store=${region}=s3://wakedb-${region}`),
      ...remoteRegions.map((region) => `--simulated-rtt-ms=${region}=${REGION_RTT_MS}`),
      ...options.nodeFlags,
    ];
    const node = new ServerProcess({
      name,
      url: `http://${address}`,
      readinessPath: "/readyz",
      dataDirectory,
      variables: store.getNodeVariables(name),
      binary: options.previousBinary ?? options.binary,
      arguments: ["serve", ...flags],
      timerLibrary,
    });
    await node.start();
    const seesAllNodes = async () =>
      (await queryAdminApi<{ nodes: unknown[] }>(node, "nodes"))?.nodes.length ===
      NODE_NAMES.length;
    if (!(await waitUntil(seesAllNodes, 60_000)))
      throw new Error(`${name} does not list all nodes`);
    return node;
  };
  return {
    options,
    network,
    store: store.server,
    nodes: await Promise.all(NODE_NAMES.map(startNode)),
  };
}
