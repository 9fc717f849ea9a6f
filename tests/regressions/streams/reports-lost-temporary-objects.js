// A stream creates a temporary table and opens a transaction in one request, and then loses that transaction.
// CONTROL=1 sends BEGIN in a request of its own.
// Bug id: core-01.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", [
  "CREATE TABLE orders(id INTEGER PRIMARY KEY)",
  "INSERT INTO orders VALUES (1), (2), (3)",
]);

let baton = null;
async function sendOnStream(requests) {
  const response = await runPipeline(node, "shop", requests, { baton, keepOpen: true });
  if (response.status === 200) baton = response.baton;
  console.log(
    JSON.stringify(requests),
    "->",
    response.status,
    response.json?.code ?? JSON.stringify(response.errors.filter(Boolean)),
  );
  return response;
}

// The temporary table shadows main.orders for this stream.
const CREATE_SQL = "CREATE TEMP TABLE orders AS SELECT * FROM main.orders";
for (const requests of IS_CONTROL ? [[CREATE_SQL], ["BEGIN"]] : [[CREATE_SQL, "BEGIN"]]) {
  if ((await sendOnStream(requests)).status !== 200) throw new Error("the setup request failed");
}
await sleep(6000); // idle_transaction_timeout is 5 s.
await sendOnStream(["ROLLBACK"]);
await sendOnStream(["DELETE FROM orders"]);

const rowCount = Number(
  (await runPipeline(node, "shop", "SELECT count(*) FROM main.orders")).rows[0][0][0],
);
reportVerdict(
  rowCount !== 3,
  `main.orders has ${rowCount} of 3 rows after a DELETE of the stream's temporary table`,
);
