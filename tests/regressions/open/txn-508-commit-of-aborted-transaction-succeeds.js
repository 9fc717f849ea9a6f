// A query that exceeds the memory limit aborts its transaction. If that is a concurrent one without a write, COMMIT
// succeeds instead of failing with SQLITE_ABORT. CONTROL=1 uses a locking transaction.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
await createDatabase(node, "shop");
await requireSql(node, "shop", "CREATE TABLE item AS SELECT 1 AS id");

const stream = new Stream(node, "shop");
const sendStatement = async (sql) => (await stream.sendRequests(sql)).errors[0]?.code ?? "success";
await stream.requireRequests(IS_CONTROL ? "BEGIN IMMEDIATE" : "BEGIN CONCURRENT");
const query = await sendStatement(
  "SELECT length(json_group_array(hex(zeroblob(4000000 + value)))) FROM item, generate_series(1, 200)",
);
const laterQuery = await sendStatement("SELECT id FROM item");
if (laterQuery !== "SQLITE_ABORT")
  throw new Error(`the transaction is not aborted: ${query}, then ${laterQuery}`);
const commit = await sendStatement("COMMIT");
reportVerdict(
  commit === "success",
  `the results are ${query}, ${laterQuery}, and ${commit} for COMMIT`,
);
