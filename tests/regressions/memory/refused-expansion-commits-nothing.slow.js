// Stored SQL whose expansion does not fit in memory_limit is refused, nothing of its transaction commits,
// and a stored ROLLBACK makes the stream usable again.
// Bug id: ops-135.
import { reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { openWebSocket } from "../support/ops_websocket.js";

const cluster = await ManualCluster.start({ settings: { memory_limit: "256MiB" } });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE item (value)");
const client = await openWebSocket(node, "shop");
await client.sendRequest({
  type: "store_sql",
  sql_id: 1,
  sql: "INSERT INTO item VALUES (1)".padEnd(65000),
});
await client.sendRequest({ type: "store_sql", sql_id: 2, sql: "ROLLBACK" });
const [, , batch, commit, rollback] = await Promise.all([
  client.executeSql("BEGIN"),
  client.executeSql("INSERT INTO item VALUES (0)"),
  client.sendRequest({
    type: "batch",
    stream_id: 1,
    batch: { steps: Array(1000).fill({ stmt: { sql_id: 1 } }) },
  }),
  client.executeSql("COMMIT"),
  client.sendRequest({ type: "execute", stream_id: 1, stmt: { sql_id: 2 } }),
]);
const rowCount = (await client.executeSql("SELECT * FROM item")).response?.result.rows.length;
const isRefused = ["OVERLOADED", "LIMIT_EXCEEDED"].includes(batch.error?.code);
reportVerdict(
  !isRefused || !commit.error || Boolean(rollback.error) || rowCount !== 0,
  `errors: batch=${batch.error?.code} commit=${commit.error?.code} rollback=${rollback.error?.code}; rowCount=${rowCount}`,
);
