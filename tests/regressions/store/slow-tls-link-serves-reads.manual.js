// The responses of a store with TLS take 1.5 s longer, without any saturation. The node then opens only 2 connections a second,
// so the cold reads of its own region time out, and their paced retries fail. CONTROL=1 omits the delay.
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

const ROW_COUNT = 100000;
const READ_COUNT = 1400;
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
    let delivery = Promise.resolve();
    const deliverLater = (deliver) =>
      (delivery = Promise.all([delivery, sleep(delayMs)]).then(deliver));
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
requireSuccess(
  await runPipeline(node, "shop", [
    "CREATE TABLE item (id INTEGER PRIMARY KEY, body)",
    `INSERT INTO item SELECT value, randomblob(1000) FROM generate_series(1, ${ROW_COUNT})`,
  ]),
);
requireSuccess(await sendAdmin(node, "POST", "/databases/shop/sleep", { drop_cache: true }));
requireSuccess(await runPipeline(node, "shop", "UPDATE item SET body = 1 WHERE id = 1"));
// The idle connections of the set-up expire.
await sleep(8000);

if (!IS_CONTROL) delayMs = 1500;
await sleep(3000);
const reads = [];
for (let index = 0; index < READ_COUNT; ++index, await sleep(14)) {
  const sql = `SELECT length(body) FROM item WHERE id = ${1 + ((index * 7919) % ROW_COUNT)}`;
  reads.push(runPipeline(node, "shop", sql, { timeoutMs: 90000 }));
}
const failures = (await Promise.all(reads)).filter(
  ({ status, errors }) => status !== 200 || errors[0],
);
reportVerdict(
  failures.length > 0,
  `${failures.length} of ${READ_COUNT} lookups at 70 a second failed ${failures[0]?.text ?? ""}`,
);
