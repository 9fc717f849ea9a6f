// A takeover loses an acknowledged write on MinIO with two server pools.
// Bug id: review-02.
import { createHash, createHmac } from "node:crypto";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { findFreePort, IS_CONTROL, MINIO, reportVerdict } from "../support/harness.js";
import {
  directory,
  requireStatus,
  runPipeline,
  sendAdminRequest,
  sendRequest,
  spawnProcess,
  startNode,
  startStoreProxy,
  waitForMembership,
  waitUntil,
} from "../support/serve_processes.js";

const STORE_CREDENTIALS = {
  AWS_ACCESS_KEY_ID: "wakedb",
  AWS_SECRET_ACCESS_KEY: "reproduction-only",
};

/** Starts one MinIO process with `poolCount` pools of four drives, and the bucket "wakedb". */
async function startMinio(poolCount) {
  const port = await findFreePort();
  const pools = Array.from({ length: poolCount }, (_, index) =>
    path.join(directory, `pool${index}`, "drive{1...4}"),
  );
  spawnProcess("minio", [MINIO, "server", "--quiet", "--address", `127.0.0.1:${port}`, ...pools], {
    MINIO_ROOT_USER: STORE_CREDENTIALS.AWS_ACCESS_KEY_ID,
    MINIO_ROOT_PASSWORD: STORE_CREDENTIALS.AWS_SECRET_ACCESS_KEY,
    MINIO_UPDATE: "off",
    MINIO_BROWSER: "off",
    // Permits drives on the root file system.
    MINIO_CI_CD: "1",
    GOMAXPROCS: "2",
  });
  await waitUntil(
    "MinIO has created the bucket",
    async () => (await sendSignedRequest(port, "PUT", "/wakedb")).status === 200,
  );
  return port;
}

/** AWS Signature Version 4. `query` is already in canonical form. */
function sendSignedRequest(
  port,
  method,
  objectPath,
  { query = "", body = Buffer.alloc(0), headers = {} } = {},
) {
  const computeHash = (bytes) => createHash("sha256").update(bytes).digest("hex");
  const computeMac = (key, text) => createHmac("sha256", key).update(text).digest();
  const timestamp = new Date().toISOString().replace(/[-:]|\.\d+/g, "");
  const scope = [timestamp.slice(0, 8), "us-east-1", "s3", "aws4_request"];
  const signedHeaders = {
    host: `127.0.0.1:${port}`,
    "x-amz-content-sha256": computeHash(body),
    "x-amz-date": timestamp,
  };
  const names = Object.keys(signedHeaders).join(";");
  const lines = Object.entries(signedHeaders)
    .map(([name, value]) => `${name}:${value}\n`)
    .join("");
  const requestHash = computeHash(
    [method, objectPath, query, lines, names, computeHash(body)].join("\n"),
  );
  const key = scope.reduce(computeMac, `AWS4${STORE_CREDENTIALS.AWS_SECRET_ACCESS_KEY}`);
  const signature = computeMac(
    key,
    ["AWS4-HMAC-SHA256", timestamp, scope.join("/"), requestHash].join("\n"),
  ).toString("hex");
  const credential = [STORE_CREDENTIALS.AWS_ACCESS_KEY_ID, ...scope].join("/");
  const authorization = `AWS4-HMAC-SHA256 Credential=${credential},SignedHeaders=${names},Signature=${signature}`;
  return sendRequest(method, `http://127.0.0.1:${port}${objectPath}${query && "?"}${query}`, body, {
    headers: { ...signedHeaders, ...headers, authorization },
  });
}

// The proxies only delay requests. While the owner's link to the store is stalled, another node
// seals the owner's stream, and the stalled PUT of a segment reaches the store with the seal of its slot.
const MAX_TRIAL_COUNT = 12;
const storePort = await startMinio(IS_CONTROL ? 1 : 2);
let stall = null;

function handleExchange(nodeId, exchange) {
  const isSlotPut = exchange.method === "PUT" && exchange.url.includes("/log/");
  if (stall?.ownerId === nodeId) return stall.exchanges.push({ ...exchange, isSlotPut });
  const segmentPut =
    isSlotPut &&
    stall &&
    !stall.statuses &&
    stall.exchanges.findLast(
      (other) => other.isSlotPut && other.url === exchange.url && other.isOpen(),
    );
  if (!segmentPut) return exchange.forward();
  stall.exchanges.splice(stall.exchanges.indexOf(segmentPut), 1);
  stall.statuses = Promise.all([segmentPut.forward(), exchange.forward()]);
}

const nodes = [];
for (const id of ["a", "b"]) {
  const proxyPort = await startStoreProxy(storePort, (exchange) => handleExchange(id, exchange));
  const node = await startNode(id, proxyPort, {
    variables: STORE_CREDENTIALS,
    flags: ["--hedge-requests=false"],
  });
  if (node.child.exitCode !== null) {
    if (IS_CONTROL || !/cannot fence writers/.test(node.readLog()))
      throw new Error(`node ${id} exited: ${node.readLog()}`);
    reportVerdict(false, "the node refuses the store at start");
  }
  nodes.push(node);
}

let lostCount = 0;
let raceCount = 0;
let trialCount = 0;
while (lostCount === 0 && trialCount++ < (IS_CONTROL ? 4 : MAX_TRIAL_COUNT)) {
  const database = `db${trialCount}`;
  await waitForMembership(nodes);
  requireStatus(await sendAdminRequest(nodes[0], "PUT", `databases/${database}`, {}), 201);
  requireStatus(await runPipeline(nodes[0], database, ["CREATE TABLE items (id)"]), 200);
  const { owner: ownerId } = requireStatus(
    await sendAdminRequest(nodes[0], "GET", `databases/${database}`),
    200,
  ).json;
  const owner = nodes.find(({ id }) => id === ownerId);
  const successor = nodes.find((node) => node !== owner);

  await sleep(300);
  stall = { ownerId, exchanges: [] };
  const pendingWrite = runPipeline(owner, database, ["INSERT INTO items VALUES (1)"]);
  await waitUntil("the other node owns the database", async () => {
    const response = await runPipeline(successor, database, ["SELECT 1"], { timeoutMs: 500 });
    return response.headers?.["wakedb-served-by"]?.startsWith(`node=${successor.id};`);
  });
  const { exchanges, statuses } = stall;
  const storeStatuses = await statuses;
  await sleep(200);
  stall = null;
  for (const exchange of exchanges) if (exchange.isOpen()) exchange.forward();

  const write = await pendingWrite;
  const read = requireStatus(
    await runPipeline(successor, database, ["SELECT count(*) FROM items"]),
    200,
  );
  const isAcknowledged = write.status === 200 && write.json.results[0].type === "ok";
  console.log(
    `trial ${trialCount}: segment and seal PUTs ${storeStatuses ?? "did not overlap"}, INSERT ${write.status}, rows afterwards ${read.rows[0][0]}`,
  );
  if (storeStatuses) ++raceCount;
  if (isAcknowledged && read.rows[0][0] === "0") ++lostCount;
}
if (raceCount === 0) throw new Error("no segment PUT overlapped the seal of its slot");
reportVerdict(lostCount > 0, `${lostCount} acknowledged writes lost in ${raceCount} takeovers`);
