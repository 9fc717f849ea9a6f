// `libsql` sends a statement's comments only in the `describe` of prepare(). Under a default bound, a prepared read with
// /*+ max_staleness_ms=0 */ must still include acknowledged writes. CONTROL=1 uses @tursodatabase/serverless.
// Bug id: client-504.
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

const ROUND_COUNT = 10;
const cluster = await startCluster({ regions: "us,eu", rttMs: 200 });
const [home, remote] = ["us", "eu"].map((region) =>
  cluster.nodes.find((node) => node.region === region),
);
await sendAdmin(home, "PUT", "/databases/app", { primary_region: "us" });
await runPipeline(home, "app", [
  "CREATE TABLE account (version)",
  "INSERT INTO account VALUES (0)",
]);
const boundedDatabase = "app/max-staleness-ms/5000";
await waitUntil(
  async () =>
    (await runPipeline(remote, boundedDatabase, "SELECT version FROM account")).headers
      .get("wakedb-served-by")
      ?.includes("replica"),
  30000,
  "the replica serves reads",
);

const url = `${remote.url}/db/${boundedDatabase}/`;
const connection = IS_CONTROL
  ? requirePackage("@tursodatabase/serverless").connect({ url })
  : new (requirePackage("libsql"))(url);
const statement = await connection.prepare("/*+ max_staleness_ms=0 */ SELECT version FROM account");
// This closes the stream.
await connection.exec("SELECT 1");
let staleCount = 0;
for (let version = 1; version <= ROUND_COUNT; version++) {
  const { status } = await runPipeline(home, "app", `UPDATE account SET version = ${version}`);
  if (status !== 200) throw new Error(`the update got status ${status}`);
  if ((await statement.all())[0].version < version) staleCount++;
  await sleep(150);
}
reportVerdict(
  staleCount > 0,
  `${staleCount} of ${ROUND_COUNT} reads with max_staleness_ms=0 missed an acknowledged write`,
);
