// Requests within the documented limits succeed on one node and always fail through another,
// because one peer message holds at most 64 MiB. CONTROL=1 sends every request to the node that serves it.
// Bug id: stress-04.
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";
import { createDatabase, findOwner, MIB, postAndDiscard } from "../support/stress_common.js";

const cluster = await startCluster({ nodesPerRegion: 2, memoryLimit: "4GiB" });
// 150,000 rows with an id and 20 flags: about 6.5 MiB of the 32 MiB of max_result_bytes, and 94 MiB as JSON.
const flags = Array.from({ length: 20 }, (_, index) => `flag${index}`);
await createDatabase(cluster.nodes[0], "tenant", [
  `CREATE TABLE t(id INTEGER PRIMARY KEY, ${flags})`,
  "CREATE TABLE audit(x)",
  `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 150000) INSERT INTO t SELECT i, ${flags.map(() => "i & 1")} FROM n`,
]);
const { owner, other } = await findOwner(cluster, "tenant");
const entry = IS_CONTROL ? owner : other;
const execute = (sql) => ({ type: "execute", stmt: { sql } });
const openStream = async () =>
  (await runPipeline(owner, "tenant", "SELECT 1", { keepOpen: true })).baton;
const failures = [];
function report(name, response, isExpected) {
  console.log(
    `${name}: status ${response.status}, ${(response.sizeBytes / MIB).toFixed(1)} MiB${isExpected ? "" : `, ends with ${response.tail.slice(-250).trim()}`}`,
  );
  if (!isExpected) failures.push(name);
}
const isComplete = (response) => response.status === 200 && !response.tail.includes('"error"');

// 1. A read with a baton, and its retry as the 503 asks.
const readBody = { baton: await openStream(), requests: [execute("SELECT * FROM t")] };
const read = await postAndDiscard(`${entry.url}/db/tenant/v3/pipeline`, readBody);
report("read with a baton", read, isComplete(read));
if (read.status === 503) {
  const retry = await postAndDiscard(`${entry.url}/db/tenant/v3/pipeline`, readBody);
  report("retry with the same baton", retry, isComplete(retry));
}

// 2. A write and a read with a baton.
const write = await postAndDiscard(`${entry.url}/db/tenant/v3/pipeline`, {
  baton: await openStream(),
  requests: [execute("INSERT INTO audit VALUES (1)"), execute("SELECT * FROM t")],
});
report("write and read with a baton", write, isComplete(write));

// 3. Cursors. Each value is below max_value_bytes.
const runCursor = (sql, baton) =>
  postAndDiscard(`${entry.url}/db/tenant/v3/cursor`, {
    baton,
    batch: { steps: [{ stmt: { sql } }] },
  });
const twoValues = await runCursor("SELECT zeroblob(34000000), zeroblob(34000000)", null);
report("cursor with two values of 34 MB in a row", twoValues, isComplete(twoValues));
const oneValue = await runCursor("SELECT zeroblob(52000000)", await openStream());
report("cursor with a baton and one value of 52 MB", oneValue, isComplete(oneValue));
reportVerdict(
  failures.length > 0,
  `${failures.length} requests failed through ${entry === owner ? "the serving node" : "another node"}`,
);
