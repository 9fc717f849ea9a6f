// Under a default bound, execute() of a client of @tursodatabase/serverless/compat must include what the same client has
// committed with transaction(). CONTROL=1 commits the same statements with batch().
// Bug id: client-505.
import { startHaproxy } from "../support/client_haproxy.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const ROUND_COUNT = 80;
const cluster = await startCluster({ regions: "us,eu", nodesPerRegion: 2, rttMs: 40 });
const home = cluster.nodes.find((node) => node.region === "us");
await sendAdmin(home, "PUT", "/databases/app", { primary_region: "us" });
await runPipeline(home, "app", [
  "CREATE TABLE account (version)",
  "INSERT INTO account VALUES (0)",
  "CREATE TABLE documents (id INTEGER PRIMARY KEY, body)",
]);
const proxy = await startHaproxy(cluster.nodes.filter((node) => node.region === "eu"));
const boundedDatabase = "app/max-staleness-ms/5000";
await waitUntil(
  async () =>
    (await runPipeline(proxy, boundedDatabase, "SELECT version FROM account")).headers
      .get("wakedb-served-by")
      ?.includes("replica"),
  30000,
  "the replica serves reads",
);

const client = requirePackage("@tursodatabase/serverless/compat").createClient({
  url: `${proxy.url}/db/${boundedDatabase}/`,
});
let staleCount = 0;
for (let version = 1; version <= ROUND_COUNT; version++) {
  const statements = [
    "REPLACE INTO documents VALUES (1, randomblob(2000000))",
    `UPDATE account SET version = ${version}`,
  ];
  if (IS_CONTROL) {
    await client.batch(statements, "write");
  } else {
    const transaction = await client.transaction("write");
    for (const sql of statements) await transaction.execute(sql);
    await transaction.commit();
  }
  try {
    if ((await client.execute("SELECT version FROM account")).rows[0].version < version)
      staleCount++;
  } catch (error) {
    console.log(`a refusal keeps the promise: ${error.message}`);
  }
  await sleep(100);
}
reportVerdict(staleCount > 0, `${staleCount} of ${ROUND_COUNT} reads missed their client's commit`);
