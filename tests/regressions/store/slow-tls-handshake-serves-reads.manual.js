// The responses of a store with TLS take 3.2 s longer, without any saturation. The node's attempts time out and close their
// connections, and no handshake ends within the connect timeout, so it serves nothing. CONTROL=1 does not delay handshakes.
import { once } from "node:events";
import net from "node:net";
import {
  createTemporaryDirectory,
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  spawnProcess,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";

const READ_COUNT = 20;
const directory = createTemporaryDirectory();
const [storePort, tlsPort, nodePort] = [
  await findFreePort(),
  await findFreePort(),
  await findFreePort(),
];
const waitForUrl = (url) =>
  waitUntil(async () => (await sendRequest(url)).status === 200, 60000, `${url} answers`);
spawnProcess(
  [
    WAKEDB,
    "store",
    `--data-dir=${directory}/store`,
    "--bucket=demo",
    `--listen=127.0.0.1:${storePort}`,
    `--tls-listen=127.0.0.1:${tlsPort}`,
  ],
  `${directory}/store.log`,
);
await waitForUrl(`http://127.0.0.1:${storePort}/_stats`);

let delayMs = 0;
const link = net
  .createServer({ noDelay: true }, (client) => {
    const upstream = net.connect({ host: "127.0.0.1", port: tlsPort, noDelay: true });
    let clientChunkCount = 0;
    client.on("data", () => ++clientChunkCount);
    const getDelayMs = () => (IS_CONTROL && clientChunkCount < 2 ? 0 : delayMs);
    let delivery = Promise.resolve();
    const deliverLater = (deliver) =>
      (delivery = Promise.all([delivery, sleep(getDelayMs())]).then(deliver));
    client
      .on("error", () => {})
      .on("close", () => upstream.destroy())
      .pipe(upstream);
    upstream
      .on("error", () => {})
      .on("data", (chunk) => deliverLater(() => client.write(chunk)))
      .on("close", () => deliverLater(() => client.end()));
  })
  .listen(0, "127.0.0.1");
await once(link, "listening");

const node = { url: `http://127.0.0.1:${nodePort}` };
spawnProcess(
  [
    WAKEDB,
    "serve",
    "--insecure-dev",
    "--node-id=us-1",
    "--region=us",
    `--listen=127.0.0.1:${nodePort}`,
    "--threads=2",
    "--memory-limit=1GiB",
    "--store=s3://demo",
    `--store-endpoint=https://127.0.0.1:${link.address().port}`,
    `--data-dir=${directory}`,
  ],
  `${directory}/node.log`,
  {
    AWS_CA_BUNDLE: `${directory}/store/ca.pem`,
    AWS_ACCESS_KEY_ID: "test",
    AWS_SECRET_ACCESS_KEY: "unchecked",
  },
);
await waitForUrl(`${node.url}/readyz`);
const requireSuccess = (response) => {
  if (response.status < 200 || response.status > 299 || response.errors?.some(Boolean))
    throw new Error(`the set-up got ${response.status}: ${response.text}`);
};
requireSuccess(await sendAdmin(node, "PUT", "/databases/shop", {}));
requireSuccess(await runPipeline(node, "shop", "CREATE TABLE item (id)"));
requireSuccess(await sendAdmin(node, "PUT", "/databases/events", {}));
requireSuccess(await runPipeline(node, "events", "CREATE TABLE item (id)"));
const readItems = () => runPipeline(node, "shop", "SELECT count(*) FROM item");
setInterval(() => runPipeline(node, "events", "INSERT INTO item VALUES (1)"), 20);
setInterval(readItems, 1000);
await sleep(3000);

delayMs = 3200;
await sleep(30000);
const reads = [];
for (let index = 0; index < READ_COUNT; ++index, await sleep(500)) reads.push(readItems());
const failures = (await Promise.all(reads)).filter(({ status }) => status !== 200);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${READ_COUNT} cached reads failed ${failures[0]?.text ?? ""}`,
);
