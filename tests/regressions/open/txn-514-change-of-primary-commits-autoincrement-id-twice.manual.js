// A replica's transaction has a rowid that a former primary has reserved. The new primary reserves it for another
// transaction, and lets both commit it if the first row has been deleted. CONTROL=1 keeps the primary.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const { nodes } = await startCluster({
  regions: "us,eu",
  nodesPerRegion: 2,
  rttMs: 20,
  memoryLimit: "1GiB",
  nodeFlags: ["--idle-transaction-timeout=1m"],
});
const usNodes = nodes.filter(({ region }) => region === "us");
const euNode = nodes.find(({ region }) => region === "eu");
const getServedBy = (response) => response.headers.get("wakedb-served-by") ?? "";
const INSERT = "INSERT INTO outbox (body) VALUES ('message')";

await createDatabase(usNodes[0], "shop");
const created = await runPipeline(
  usNodes[0],
  "shop",
  "CREATE TABLE outbox (id INTEGER PRIMARY KEY AUTOINCREMENT, body)",
);
const primary = usNodes.find(({ id }) => getServedBy(created).includes(id));
const survivor = usNodes.find((node) => node !== primary);

let distant;
await waitUntil(
  async () => {
    await distant?.sendRequests("ROLLBACK", /* keepOpen= */ false);
    distant = new Stream(euNode, "shop");
    return getServedBy(await distant.sendRequests(["BEGIN CONCURRENT", "SELECT 1"])).includes(
      "replica",
    );
  },
  30000,
  "a transaction runs on the replica",
);
await distant.requireRequests(INSERT);
if (!IS_CONTROL) {
  process.kill(primary.pid, "SIGKILL");
  await waitUntil(
    async () => getServedBy(await runPipeline(survivor, "shop", "SELECT 1")).includes(survivor.id),
    30000,
    `${survivor.id} is the primary`,
  );
}
const local = new Stream(survivor, "shop");
await local.requireRequests(["BEGIN CONCURRENT", INSERT]);

const ids = [];
for (const stream of [distant, local]) {
  await stream.sendRequests("COMMIT", /* keepOpen= */ false);
  ids.push(...(await requireSql(survivor, "shop", "DELETE FROM outbox RETURNING id"))[0].flat());
}
reportVerdict(new Set(ids).size < ids.length, `the committed AUTOINCREMENT ids are [${ids}]`);
