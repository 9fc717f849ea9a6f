// The store's load balancer loses its backend for OUTAGE_MS: its open connections, and those that it
// accepts meanwhile, never get a response. Later connections work. All nodes share that fault, so
// none may be taken over. CONTROL=1 resets those connections at the end of the outage.
// Bug id: check-723.
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import {
  createTemporaryDirectory,
  findFreePort,
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendRequest,
  sleep,
  spawnProcess,
  waitUntil,
  WAKEDB,
} from "../support/harness.js";
import * as core from "../support/proxied_cluster.js";

const OUTAGE_MS = Number(process.env.OUTAGE_MS ?? 10000);
const OUTAGE_COUNT = Number(process.env.OUTAGE_COUNT ?? 20);
const directory = createTemporaryDirectory();
const [storePort, tlsPort] = [await findFreePort(), await findFreePort()];
const waitForUrl = (url) =>
  waitUntil(async () => (await sendRequest(url)).status === 200, 60000, `${url} answers`);
spawnProcess(
  [
    WAKEDB,
    "store",
    `--data-dir=${directory}/store`,
    "--bucket=demo",
    "--threads=2",
    "--profile=standard",
    `--listen=127.0.0.1:${storePort}`,
    `--tls-listen=127.0.0.1:${tlsPort}`,
  ],
  `${directory}/store.log`,
);
await waitForUrl(`http://127.0.0.1:${storePort}/_stats`);

let isInOutage = false;
const connections = new Set();
const balancer = net.createServer({ noDelay: true }, (client) => {
  const upstream = net.connect({ host: "127.0.0.1", port: tlsPort, noDelay: true });
  const connection = { client, isDead: isInOutage };
  connections.add(connection);
  client
    .on("error", () => {})
    .on("data", (chunk) => connection.isDead || upstream.write(chunk))
    .on("close", () => connections.delete(connection) && upstream.destroy());
  upstream
    .on("error", () => {})
    .on("data", (chunk) => connection.isDead || client.write(chunk))
    .on("close", () => connection.isDead || client.end());
});
await once(balancer.listen(0, "127.0.0.1"), "listening");

const nodes = [];
for (const id of ["us-1", "us-2", "us-3"]) {
  const port = await findFreePort();
  const node = { id, url: `http://127.0.0.1:${port}`, log: `${directory}/${id}.log` };
  spawnProcess(
    [
      WAKEDB,
      "serve",
      "--insecure-dev",
      `--node-id=${id}`,
      "--region=us",
      `--listen=127.0.0.1:${port}`,
      `--peer-listen=127.0.0.1:${await findFreePort()}`,
      "--public-url=http://*",
      "--threads=2",
      "--memory-limit=1GiB",
      "--store=s3://demo",
      `--store-endpoint=https://127.0.0.1:${balancer.address().port}`,
      `--data-dir=${directory}`,
    ],
    node.log,
    {
      AWS_CA_BUNDLE: `${directory}/store/ca.pem`,
      AWS_ACCESS_KEY_ID: "test",
      AWS_SECRET_ACCESS_KEY: "unchecked",
    },
  );
  await waitForUrl(`${node.url}/readyz`);
  nodes.push(node);
}
const successTimes = new Map();
for (let index = 0; index < 9; ++index) {
  const [name, node] = [`db${index}`, nodes[index % nodes.length]];
  await core.createDatabase(node, name);
  core.requireSuccess(await runPipeline(node, name, "CREATE TABLE t(value)"));
  successTimes.set(name, 0);
  setInterval(async () => {
    const startTime = Date.now();
    const { status } = await runPipeline(node, name, "INSERT INTO t VALUES (1)");
    if (status === 200) successTimes.set(name, Math.max(startTime, successTimes.get(name)));
  }, 250);
}
await sleep(5000);

const listEvents = () =>
  nodes.flatMap(
    (node) =>
      fs.readFileSync(node.log, "utf8").match(/^\S+ \w+ (takeover_started|node_resigned) .*/gm) ??
      [],
  );
const recoveryDurations = [];
for (let index = 0; index < OUTAGE_COUNT && listEvents().length === 0; ++index) {
  isInOutage = true;
  for (const connection of connections) connection.isDead = true;
  await sleep(OUTAGE_MS);
  isInOutage = false;
  if (IS_CONTROL) for (const { client, isDead } of connections) if (isDead) client.destroy();
  const endTime = Date.now();
  await waitUntil(
    () => [...successTimes.values()].every((time) => time > endTime),
    90000,
    "every database commits",
  );
  recoveryDurations.push(Date.now() - endTime);
  await sleep(Math.max(3000, endTime + 14000 - Date.now()));
}
const events = listEvents();
console.log(events.join("\n"));
reportVerdict(
  events.length > 0,
  `${events.length} takeovers or resignations; commits resumed ${recoveryDurations.join(", ")} ms after the outages`,
);
