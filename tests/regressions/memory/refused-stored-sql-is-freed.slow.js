// Stored SQL above its share stays in memory while its idle WebSocket lasts, until the database's
// queries over HTTP are refused too. CONTROL=1 stays within the share.
// Bug id: client-82.
import { createDatabase } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { createClient } = harness.requirePackage("@libsql/client");
const cluster = await harness.startCluster({ memoryLimit: "512MiB" });
const { owner } = await createDatabase(cluster, "shop", "SELECT 1");
const statements = Array.from(
  { length: harness.IS_CONTROL ? 10 : 95 },
  (_, index) => `SELECT ${index} --${"x".repeat(4900)}`,
);
const url = `${owner.url.replace("http", "ws")}/db/shop/`;
for (let index = 0; index < 900; index++)
  await createClient({ url })
    .batch(statements, "read")
    .catch(() => {});
await harness.sleep(10000);
const { status, text } = await harness.runPipeline(owner, "shop", "SELECT zeroblob(1000000)");
harness.reportVerdict(
  status !== 200,
  `after 10 s without requests: ${status} ${text.slice(0, 120)}`,
);
