// A database has moved to another region and back. Its relocation record is missing while its owner crashes. Collection
// takes the database for deleted and trims the log, so an acknowledged write is lost without an error.
// CONTROL=1 keeps the record.
// Bug id: ops-54.
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  regions: ["us", "eu"],
  settings: { collection_step_interval: "10ms", collection_stream_pass_interval: "1s" },
});
const nodes = [await cluster.addNode("us-1", "us"), await cluster.addNode("us-2", "us")];
await cluster.addNode("eu-1", "eu");
const getStatus = () => cluster.requireAdmin(nodes[0], "GET", "/databases/shop");
await cluster.requireAdmin(nodes[0], "PUT", "/databases/shop", {});
await cluster.requireSql(nodes[0], "shop", "CREATE TABLE orders (total)");
for (const region of ["eu", "us"]) {
  await cluster.requireAdmin(nodes[0], "PATCH", "/databases/shop", { primary_region: region });
  await waitUntil(
    async () => (await getStatus()).data_region === region,
    30000,
    `data_region is ${region}`,
  );
}
await cluster.requireSql(nodes[0], "shop", "INSERT INTO orders VALUES (1)");
const { owner } = await getStatus();
const [recordKey] = await cluster.listKeys("us", /\/relocated\//);
const recordUrl = cluster.buildObjectUrl("us", recordKey);
const recordBytes = await (await fetch(recordUrl)).arrayBuffer();
if (!IS_CONTROL) await fetch(recordUrl, { method: "DELETE" });
await cluster.stopNode(
  nodes.find((node) => node.id === owner),
  "SIGKILL",
);
await sleep(12000);
if (!(await fetch(recordUrl, { method: "PUT", body: recordBytes })).ok)
  throw new Error("the PUT of the record failed");
const query = await cluster.runSql(
  nodes.find((node) => node.id !== owner),
  "shop",
  "SELECT * FROM orders",
);
reportVerdict(
  query.rows[0]?.length !== 1,
  `status ${query.status}, ${query.rows[0]?.length} of 1 acknowledged rows`,
);
