// MinIO answers its running requests with HTTP 499 when it stops on SIGTERM. Clients must get a retryable status.
// CONTROL=1 stops MinIO with SIGKILL.
import { createHash, createHmac } from "node:crypto";
import { once } from "node:events";
import path from "node:path";
import {
  createTemporaryDirectory,
  findFreePort,
  IS_CONTROL,
  MINIO,
  reportVerdict,
  sendRequest,
  sleep,
  spawnProcess,
  waitUntil,
} from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

// The credentials that ManualCluster gives its nodes.
const ACCESS_KEY = "test";
const SECRET_KEY = "unchecked";
const directory = createTemporaryDirectory();
const host = `127.0.0.1:${await findFreePort()}`;

/** Sends a request without a body, with AWS Signature Version 4. */
function sendSignedRequest(method, objectPath) {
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

async function startMinio() {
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

let minio = await startMinio();
const cluster = Object.assign(new ManualCluster(), {
  regions: ["us"],
  settings: {},
  directory,
  storeUrl: `http://${host}`,
});
const node = await cluster.addNode("us-1", "us");
const names = Array.from({ length: 32 }, (_, index) => `shop-${index}`);
for (const name of names) {
  await cluster.requireAdmin(node, "PUT", `/databases/${name}`, {});
  await cluster.requireSql(node, name, "CREATE TABLE orders (total)");
}
let isRunning = true;
const violations = [];
const clients = names.map(async (name) => {
  while (isRunning) {
    for (const [kind, response] of [
      ["write", await cluster.runSql(node, name, "INSERT INTO orders VALUES (1)")],
      ["sleep", await cluster.sendAdmin(node, "POST", `/databases/${name}/sleep`, {})],
    ]) {
      if (![200, 429, 503, 504].includes(response.status))
        violations.push(`${kind}: ${response.status} ${response.text}`);
    }
  }
});
let restartCount = 0;
for (; restartCount < 5 && violations.length === 0; ++restartCount) {
  await sleep(3000);
  minio.kill(IS_CONTROL ? "SIGKILL" : "SIGTERM");
  await once(minio, "exit");
  minio = await startMinio();
}
isRunning = false;
await Promise.all(clients);
reportVerdict(
  violations.length > 0,
  `${violations.length} requests failed with another status than 429, 503 or 504 in ${restartCount} restarts ${violations.sort().at(-1) ?? ""}`,
);
