// If the recorded rowids of a cursor take a concurrent transaction's record past 1 MiB after the first 64 KiB of rows,
// the transaction is rolled back instead of taking the write lock. CONTROL=1 sends the statement in a pipeline.
import { IS_CONTROL, reportVerdict, sendRequest, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const ROW_COUNT = 15000;
const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
await createDatabase(node, "shop", { transaction_mode: "concurrent" });
await requireSql(
  node,
  "shop",
  makeSequence(`CREATE TABLE item (id INTEGER PRIMARY KEY, name); CREATE TABLE audit (item_id);
    CREATE TRIGGER audit_item AFTER INSERT ON item BEGIN INSERT INTO audit VALUES (new.id); END`),
);

const sql = `INSERT INTO item (name) SELECT value FROM generate_series(1, ${ROW_COUNT}) RETURNING id`;
const stream = new Stream(node, "shop");
await stream.requireRequests("BEGIN");
let error;
if (IS_CONTROL) {
  [error] = (await stream.sendRequests(sql)).errors;
} else {
  const body = { baton: stream.baton, batch: { steps: [{ stmt: { sql } }] } };
  const response = await sendRequest(`${node.url}/db/shop/v3/cursor`, { body });
  const entries = response.text.trim().split("\n").map(JSON.parse);
  stream.baton = entries[0].baton ?? stream.baton;
  error = response.status === 200 ? entries.find((entry) => entry.error)?.error : entries[0];
}
await stream.sendRequests("COMMIT");
const [[[rowCount]]] = await requireSql(node, "shop", "SELECT count(*) FROM item");
reportVerdict(
  Number(rowCount) !== ROW_COUNT,
  `${rowCount} of ${ROW_COUNT} rows committed; the error is ${JSON.stringify(error)}`,
);
