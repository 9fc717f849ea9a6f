// A ROLLBACK that reaches a healthy node while the primary is down fails, and its stream then refuses every statement.
// The libsql driver sends ROLLBACK once per transaction(), so its connection never works again.
// Bug id: client-04.
import { createDatabase, waitUntilServing } from "../support/client_helpers.js";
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
} = await createDatabase(cluster, "shop", ["CREATE TABLE orders (id)"]);

const Database = requirePackage("libsql");
const connection = new Database(`${entryNode.url}/db/shop/`);
const getOutcome = (action) => {
  try {
    action();
    return "ok";
  } catch (error) {
    return error.message.replaceAll("\\", "").slice(0, 200);
  }
};
const placeOrder = connection.transaction((isValid) => {
  connection.prepare("INSERT INTO orders VALUES (1)").run();
  if (isValid) return;
  if (!IS_CONTROL) process.kill(owner.pid, "SIGKILL");
  throw new Error("the application rejects the order");
});
console.log(`the transaction that rolls back: ${getOutcome(() => placeOrder(false))}`);

await waitUntilServing(entryNode, "shop");
const outcomes = [];
for (let attemptIndex = 0; attemptIndex < 5; attemptIndex++) {
  await sleep(1000);
  outcomes.push(
    getOutcome(() => connection.prepare("SELECT count(*) FROM orders").all()),
    getOutcome(() => placeOrder(true)),
  );
}
const failureCount = outcomes.filter((outcome) => outcome !== "ok").length;
reportVerdict(
  outcomes.at(-1) !== "ok",
  `${failureCount} of ${outcomes.length} reads and transactions failed after the takeover; the last: ${outcomes.at(-1)}`,
);
