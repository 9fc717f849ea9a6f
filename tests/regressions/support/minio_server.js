// One MinIO server with the bucket of a ManualCluster's region "us".
import { createHash, createHmac } from "node:crypto";
import path from "node:path";
import {
  createTemporaryDirectory,
  findFreePort,
  MINIO,
  sendRequest,
  spawnProcess,
  waitUntil,
} from "./harness.js";
import { ManualCluster } from "./ops_cluster.js";

// The credentials that ManualCluster gives its nodes.
const ACCESS_KEY = "test";
const SECRET_KEY = "unchecked";
const directory = createTemporaryDirectory();
const MINIO_PORT = await findFreePort();
const host = `127.0.0.1:${MINIO_PORT}`;

/** Sends a request without a body, with AWS Signature Version 4. */
export function sendSignedRequest(method, objectPath) {
  const computeHash = (text) => createHash("sha256").update(text).digest("hex");
  const computeMac = (key, text) => createHmac("sha256", key).update(text).digest();
  const timestamp = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = [timestamp.slice(0, 8), "us-east-1", "s3", "aws4_request"];
  const headers = { "x-amz-content-sha256": computeHash(""), "x-amz-date": timestamp };
  const entries = Object.entries({ host, ...headers });
  const names = entries.map(([name]) => name).join(";");
  const lines = entries.map(([name, value]) => `${name}:${value}\n`).join("");
  const requestHash = computeHash(
    [method, objectPath, "", lines, names, computeHash("")].join("\n"),
  );
  const signature = computeMac(
    scope.reduce(computeMac, `AWS4${SECRET_KEY}`),
    ["AWS4-HMAC-SHA256", timestamp, scope.join("/"), requestHash].join("\n"),
  ).toString("hex");
  headers.authorization = `AWS4-HMAC-SHA256 Credential=${ACCESS_KEY}/${scope.join("/")},SignedHeaders=${names},Signature=${signature}`;
  return sendRequest(`http://${host}${objectPath}`, { method, headers });
}

/** Starts the server, or restarts it on its drive. Returns its process. */
export async function startMinio() {
  const child = spawnProcess(
    [
      MINIO,
      "server",
      "--quiet",
      "--address",
      host,
      "--certs-dir",
      path.join(directory, "certs"),
      path.join(directory, "drive"),
    ],
    path.join(directory, "minio.log"),
    {
      MINIO_ROOT_USER: ACCESS_KEY,
      MINIO_ROOT_PASSWORD: SECRET_KEY,
      MINIO_UPDATE: "off",
      MINIO_BROWSER: "off",
      MINIO_CI_CD: "1",
      GOMAXPROCS: "2",
    },
  );
  await waitUntil(
    async () => [200, 409].includes((await sendSignedRequest("PUT", "/bucket-us")).status),
    60000,
    "MinIO has the bucket",
  );
  return child;
}

export function createMinioCluster(settings = {}) {
  return Object.assign(new ManualCluster(), {
    regions: ["us"],
    settings,
    directory,
    storePort: MINIO_PORT,
    storeUrl: `http://${host}`,
  });
}
