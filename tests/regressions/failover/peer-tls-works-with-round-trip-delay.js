// Two regions use TLS between nodes and a simulated round trip. CONTROL=1 omits the round trip. Needs the openssl command.
// Bug id: core-04.
import { execFileSync } from "node:child_process";
import path from "node:path";
import {
  IS_CONTROL,
  WAKEDB,
  createTemporaryDirectory,
  findFreePort,
  reportVerdict,
  sendRequest,
  sleep,
  spawnProcess,
  waitUntil,
} from "../support/harness.js";

const directory = createTemporaryDirectory();
const certificateFile = path.join(directory, "certificate.pem"),
  keyFile = path.join(directory, "key.pem");
execFileSync(
  "openssl",
  [
    "req",
    "-x509",
    "-newkey",
    "rsa:2048",
    "-nodes",
    "-keyout",
    keyFile,
    "-out",
    certificateFile,
    "-subj",
    "/CN=peer",
    "-addext",
    "subjectAltName=IP:127.0.0.1",
    "-days",
    "2",
  ],
  { stdio: "ignore" },
);
const storeAddress = `127.0.0.1:${await findFreePort()}`;
spawnProcess(
  [
    WAKEDB,
    "store",
    "--data-dir",
    path.join(directory, "store"),
    "--bucket",
    "demo",
    "--listen",
    storeAddress,
  ],
  path.join(directory, "store.log"),
);
await waitUntil(
  async () => (await sendRequest(`http://${storeAddress}/_stats`)).status === 200,
  30000,
  "the store is ready",
);

async function startNode(region, otherRegion) {
  const address = `127.0.0.1:${await findFreePort()}`;
  spawnProcess(
    [
      WAKEDB,
      "serve",
      "--insecure-dev",
      `--node-id=${region}-1`,
      `--region=${region}`,
      `--listen=${address}`,
      "--threads=2",
      "--memory-limit=1GiB",
      "--store=s3://demo",
      `--store-endpoint=http://${storeAddress}`,
      `--data-dir=${directory}`,
      `--peer-tls-certificate-file=${certificateFile}`,
      `--peer-tls-private-key-file=${keyFile}`,
      `--peer-tls-ca-file=${certificateFile}`,
      ...(IS_CONTROL ? [] : [`--simulated-rtt-ms=${otherRegion}=40`]),
    ],
    path.join(directory, `${region}.log`),
  );
  return `http://${address}`;
}
const getReadyStatus = async (url) =>
  (await sendRequest(`${url}/readyz`, { timeoutMs: 2000 })).status;

const firstUrl = await startNode("us", "eu");
await waitUntil(
  async () => (await getReadyStatus(firstUrl)) === 200,
  30000,
  "the first node is ready",
);
const urls = [firstUrl, await startNode("eu", "us")];
await sleep(3000);
let statuses = [];
for (const deadline = Date.now() + 20000; Date.now() < deadline; await sleep(200)) {
  statuses = await Promise.all(urls.map(getReadyStatus));
  if (statuses.every((status) => status === 200)) break;
}
reportVerdict(
  statuses.some((status) => status !== 200),
  `/readyz of the two nodes: ${statuses.join(", ")} (0 is no response)`,
);
