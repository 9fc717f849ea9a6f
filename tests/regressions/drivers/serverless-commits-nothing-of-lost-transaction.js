// A transaction of @tursodatabase/serverless is lost, and its queued statements commit one by one.
// TRIGGER=kill (default) kills the primary, and TRIGGER=idle waits past idle_transaction_timeout.
// Bug id: client-01.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster({ nodesPerRegion: 2 });
const {
  owner,
  others: [entryNode],
} = await createDatabase(cluster, "shop", [
  "CREATE TABLE orders (id)",
  "CREATE TABLE items (order_id, position)",
]);

const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${entryNode.url}/db/shop/`,
});
let insertions = [];
const placeOrder = connection.transactionAsync(async (transaction) => {
  await transaction.run("INSERT INTO orders VALUES (1)");
  if (!IS_CONTROL && process.env.TRIGGER === "idle") await sleep(7000);
  else if (!IS_CONTROL) process.kill(owner.pid, "SIGKILL");
  insertions = [1, 2, 3, 4].map((position) =>
    transaction.run("INSERT INTO items VALUES (1, ?)", position),
  );
  await Promise.all(insertions);
});
const outcome = await placeOrder().then(
  () => "committed",
  (error) => `rejected (${error.message.slice(0, 60)})`,
);
await Promise.allSettled(insertions);

await waitUntilServing(entryNode, "shop");
const [orderCount, itemCount] = (
  await runStatements(entryNode, "shop", [
    "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM items)",
  ])
)[0][0].map(Number);
const isAtomic =
  outcome === "committed"
    ? orderCount === 1 && itemCount === 4
    : orderCount === 0 && itemCount === 0;
reportVerdict(
  !isAtomic,
  `the transaction was ${outcome}; the database has ${orderCount} of 1 orders and ${itemCount} of 4 items`,
);
