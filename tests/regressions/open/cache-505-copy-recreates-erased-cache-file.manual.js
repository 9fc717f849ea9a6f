// A layer copy that is still evicting other databases ignores an erasure, and creates the database's file afterwards.
// CONTROL=1 sends each erasing request after the copy has ended.
import fs from "node:fs";

import {
  addCachingNode,
  createDatabase,
  pollUntil,
  readCachedBytes,
} from "../support/cache_support.js";
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const SMALL_DATABASE_COUNT = 700;
const cluster = await ManualCluster.start({ settings: { cache_bytes: "20MiB" } });
const node = await addCachingNode(cluster, "us-1", "us");
const countFiles = () => fs.readdirSync(node.settings.cache_dir).length;

async function visitSmallDatabases(visitName) {
  let nextIndex = 0;
  const runWorker = async () => {
    while (nextIndex < SMALL_DATABASE_COUNT) await visitName(`small${nextIndex++}`);
  };
  await Promise.all(Array.from({ length: 16 }, runWorker));
}

async function fillCache() {
  for (let round = 0; round < 2; round++, await sleep(1000)) {
    await visitSmallDatabases(async (name) => {
      await cluster.requireSql(node, name, "SELECT length(hex(body)) FROM items");
      await cluster.requireAdmin(node, "POST", `/databases/${name}/sleep`, {
        drop_cache: "memory",
      });
    });
  }
}

await createDatabase(cluster, node, "template", 16);
await visitSmallDatabases((name) =>
  cluster.requireAdmin(node, "PUT", `/databases/${name}`, { fork_from: { database: "template" } }),
);

const erasingRequests = { never: ["PATCH", { cache_policy: "never" }], deletion: ["DELETE"] };
const failures = [];
for (const [name, [method, body]] of Object.entries(erasingRequests)) {
  const { id } = await createDatabase(cluster, node, name, 15000);
  await fillCache();
  const fileCount = countFiles();
  await cluster.requireAdmin(node, "PATCH", `/databases/${name}`, { cache_policy: "always" });
  // The first eviction shows that the copy has started.
  for (const deadline = Date.now() + 3000; countFiles() >= fileCount && Date.now() < deadline;)
    await sleep(1);
  if (IS_CONTROL) await pollUntil(() => readCachedBytes(node, id) > 15000000, 10000);
  await cluster.requireAdmin(node, method, `/databases/${name}`, body);
  await sleep(8000);
  const sizeBytes = readCachedBytes(node, id);
  console.log(`${name}: cache_dir has ${sizeBytes} bytes 8 s after the response`);
  if (sizeBytes > 0) failures.push(name);
  if (name !== "deletion") await cluster.requireAdmin(node, "DELETE", `/databases/${name}`);
}
reportVerdict(
  failures.length > 0,
  `the file exists after ${failures.length} of 2 erasures (${failures.join(", ")})`,
);
