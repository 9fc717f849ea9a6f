// A WebSocket client has an open cursor. Its token is revoked, and the database is then deleted.
// CONTROL=1 opens the cursor after the revocation.
// Bug id: ops-07.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";
import { openWebSocket } from "../support/ops_websocket.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE filler AS WITH RECURSIVE r(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r LIMIT 50000) SELECT hex(randomblob(50)) FROM r",
  "CREATE TABLE cards AS SELECT 'card number' AS number",
]);
const client = await openWebSocket(node, "shop", cluster.signToken({ id: "shop" }));
const openCursor = () =>
  client.sendRequest({
    type: "open_cursor",
    stream_id: 1,
    cursor_id: 1,
    batch: {
      steps: ["SELECT * FROM filler", "SELECT * FROM cards"].map((sql) => ({ stmt: { sql } })),
    },
  });
const fetchEntries = (maxCount) =>
  client.sendRequest({ type: "fetch_cursor", cursor_id: 1, max_count: maxCount });
if (!IS_CONTROL) (await openCursor(), await fetchEntries(1));

await cluster.requireAdmin(node, "POST", "/databases/shop/revoke-tokens", {});
if (IS_CONTROL) await openCursor();
await cluster.requireAdmin(node, "DELETE", "/databases/shop");
await sleep(8000);

const rows = [];
let error;
for (let isDone = false; !isDone && !error;) {
  const message = await fetchEntries(10000);
  const entries = message.response?.entries ?? [];
  error = message.error ?? entries.find((entry) => entry.type === "error")?.error;
  rows.push(...entries.filter((entry) => entry.type === "row").map((entry) => entry.row[0].value));
  isDone = message.response?.done;
}
// The second statement starts only after the first has been fetched.
reportVerdict(
  rows.includes("card number"),
  `8 s after revocation and deletion the token fetched ${rows.length} rows, second_statement_ran=${rows.includes("card number")}, error=${error?.code}`,
);
