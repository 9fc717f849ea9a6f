// At format level 4, a stream's node does not learn of the temporary tables of ANALYZE temp on another node. After that primary's
// loss, the stream must not silently continue without them. CONTROL=1 uses format level 5.
// Bug id: record-604.
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { createDatabase, Stream } from "../support/txn_streams.js";

const COUNT_SQL = "SELECT count(*) FROM sqlite_temp_schema";
const nodeFlags = [`--max-format-level=${IS_CONTROL ? 5 : 4}`];
const [entryNode, primaryNode] = (await startCluster({ nodesPerRegion: 2, nodeFlags })).nodes;
await sleep(3000);
let stream, before;
for (let index = 0; !before?.headers.get("wakedb-served-by").includes(primaryNode.id); ++index) {
  if (index === 50) throw new Error(`no database has its primary on ${primaryNode.id}`);
  await createDatabase(entryNode, `d${index}`);
  stream = new Stream(entryNode, `d${index}`);
  before = await stream.requireRequests(["ANALYZE temp", COUNT_SQL]);
}
process.kill(primaryNode.pid, "SIGKILL");
await sleep(4000);
let after = await stream.sendRequests(COUNT_SQL);
if (after.status === 503) after = await stream.sendRequests(COUNT_SQL);
reportVerdict(
  after.rows[0] !== undefined && `${after.rows[0]}` !== `${before.rows[1]}`,
  `the stream had ${before.rows[1]} temporary tables, and then ${after.rows[0] ?? after.text}`,
);
