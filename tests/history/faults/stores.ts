// The object stores that a cluster can run on.

import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { allocatePort } from "./ports.js";
import { ServerProcess } from "./server-process.js";

export const STORE_NAME = "store";
const SECRET_KEY = "history-secret";

export interface Store {
  server: ServerProcess;
  /** The port for nodes, and their URL without a port. */
  port: number;
  origin: string;
  /** Environment variables of a node, as NAME=VALUE. */
  getNodeVariables: (nodeName: string) => string[];
}

/** Runs `wakedb store`. Nodes reach the `s3` profiles over TLS. */
export async function createLocalStore(
  binary: string,
  profile: string,
  dataDirectory: string,
  buckets: string[],
  timerLibrary?: string,
): Promise<Store> {
  const [port, tlsPort] = [await allocatePort(), await allocatePort()];
  const useTls = profile.startsWith("s3");
  const server = new ServerProcess({
    name: STORE_NAME,
    url: `http://127.0.0.1:${port}`,
    readinessPath: "/_stats",
    dataDirectory,
    binary,
    arguments: [
      "store",
      `--listen=127.0.0.1:${port}`,
      `--data-dir=${dataDirectory}`,
      `--profile=${profile}`,
      ...buckets.map((bucket) => `--bucket=${bucket}`),
      ...(useTls ? [`--tls-listen=127.0.0.1:${tlsPort}`, "--tls-name=localhost"] : []),
    ],
    timerLibrary,
  });
  const getNodeVariables = (nodeName: string) => [
    ...(useTls ? [`AWS_CA_BUNDLE=${join(dataDirectory, "ca.pem")}`] : []),
    `AWS_ACCESS_KEY_ID=${nodeName}`,
    `AWS_SECRET_ACCESS_KEY=${SECRET_KEY}`,
  ];
  if (!useTls) return { server, port, origin: "http://127.0.0.1", getNodeVariables };
  return { server, port: tlsPort, origin: "https://localhost", getNodeVariables };
}

export async function createMinioStore(
  binary: string,
  dataDirectory: string,
  buckets: string[],
): Promise<Store> {
  const port = await allocatePort();
  for (const bucket of buckets) mkdirSync(join(dataDirectory, bucket), { recursive: true });
  const server = new ServerProcess({
    name: STORE_NAME,
    url: `http://127.0.0.1:${port}`,
    readinessPath: "/minio/health/cluster",
    dataDirectory,
    variables: [
      `HOME=${dataDirectory}.home`,
      "MINIO_ROOT_USER=wakedb",
      `MINIO_ROOT_PASSWORD=${SECRET_KEY}`,
      "MINIO_UPDATE=off",
      "MINIO_BROWSER=off",
    ],
    binary,
    arguments: ["server", "--quiet", `--address=127.0.0.1:${port}`, dataDirectory],
  });
  const variables = ["AWS_ACCESS_KEY_ID=wakedb", `AWS_SECRET_ACCESS_KEY=${SECRET_KEY}`];
  return { server, port, origin: "http://127.0.0.1", getNodeVariables: () => variables };
}
