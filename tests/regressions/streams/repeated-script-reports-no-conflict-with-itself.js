// A script with BEGIN and COMMIT commits, and its node stops. A proxy's copy must get STREAM_EXPIRED or OUTCOME_UNKNOWN, and not a
// constraint error against its own row. CONTROL=1 omits BEGIN and COMMIT.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner, others } = await createDatabase(
  await startCluster({ nodesPerRegion: 2 }),
  "app",
  "CREATE TABLE orders (id PRIMARY KEY)",
);
const [streamNode] = others;
const { baton } = await runPipeline(streamNode, "app", "SELECT 1", { keepOpen: true });
const insertSql = "INSERT INTO orders VALUES (7)";
const sql = IS_CONTROL ? insertSql : `BEGIN; ${insertSql}; COMMIT`;
const sendWrite = (node) =>
  runPipeline(node, "app", { type: "sequence", sql }, { baton, keepOpen: true });
const first = await sendWrite(streamNode);
if (first.status !== 200 || first.errors[0])
  throw new Error(`the first copy failed: ${first.text}`);
process.kill(streamNode.pid, "SIGKILL");
await waitUntilServing(owner, "app");
const second = await sendWrite(owner);
const code = second.json?.code ?? second.errors[0]?.code;
const [rows] = await runStatements(owner, "app", "SELECT * FROM orders");
reportVerdict(
  !["STREAM_EXPIRED", "OUTCOME_UNKNOWN"].includes(code),
  `${rows.length} row is committed, and the copy got ${second.status} ${code}`,
);
