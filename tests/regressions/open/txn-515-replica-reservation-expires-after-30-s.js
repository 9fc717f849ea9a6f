// The primary ends a replica's reservation of rowids after 30 s, so a transaction that only inserts and stays open for
// longer conflicts on a table with AUTOINCREMENT. CONTROL=1 commits after 10 s.
import { IS_CONTROL, reportVerdict, sleep, startCluster, waitUntil } from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const DURATION_MS = IS_CONTROL ? 10000 : 35000;
const INSERT = "INSERT INTO item (name) VALUES ('lamp')";
const { nodes } = await startCluster({ regions: "us,eu", rttMs: 20 });
const [usNode, euNode] = ["us", "eu"].map((name) => nodes.find(({ region }) => region === name));
await createDatabase(usNode, "shop");
await requireSql(usNode, "shop", "CREATE TABLE item (id INTEGER PRIMARY KEY AUTOINCREMENT, name)");

let stream;
await waitUntil(
  async () => {
    await stream?.sendRequests("ROLLBACK", /* keepOpen= */ false);
    stream = new Stream(euNode, "shop");
    const response = await stream.sendRequests(["BEGIN CONCURRENT", "SELECT 1"]);
    return response.headers.get("wakedb-served-by")?.includes("replica");
  },
  30000,
  "a transaction runs on the replica",
);
await stream.requireRequests(INSERT);
await requireSql(usNode, "shop", INSERT);
// Neither the transaction nor the primary becomes idle.
for (const endTime = Date.now() + DURATION_MS; Date.now() < endTime; await sleep(500))
  await Promise.all([stream.requireRequests("SELECT 1"), requireSql(usNode, "shop", "SELECT 1")]);
const [error] = (await stream.sendRequests("COMMIT")).errors;
reportVerdict(
  error !== undefined,
  `after ${DURATION_MS} ms, COMMIT has the error ${error?.code ?? "none"}`,
);
