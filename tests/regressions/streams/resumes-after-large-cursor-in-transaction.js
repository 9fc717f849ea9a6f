// After a result of more than 64 KiB inside a transaction, the stream cannot resume, and ROLLBACK fails forever.
// CONTROL=1 reads a small result instead.
// Bug id: client-05.
import { createDatabase, isProcessRunning, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  restartNode,
  startCluster,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE orders (id INTEGER PRIMARY KEY, note)",
  "WITH RECURSIVE c(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM c WHERE i < 1000) INSERT INTO orders SELECT i, hex(randomblob(50)) FROM c",
]);

const Database = requirePackage("libsql");
const connection = new Database(`${owner.url}/db/shop/`);
const getOutcome = (action) => {
  try {
    action();
    return "ok";
  } catch (error) {
    return error.message.replaceAll("\\", "").slice(0, 200);
  }
};
connection.exec("BEGIN");
connection.prepare(`SELECT * FROM orders LIMIT ${IS_CONTROL ? 10 : 1000}`).all();

process.kill(owner.pid, "SIGKILL");
await waitUntil(() => !isProcessRunning(owner.pid), 10000, "the node has exited");
await restartNode(owner);
await waitUntilServing(owner, "shop");

const rollbackOutcomes = [1, 2, 3].map(() => getOutcome(() => connection.exec("ROLLBACK")));
const readOutcome = getOutcome(() => connection.prepare("SELECT count(*) FROM orders").all());
reportVerdict(
  !rollbackOutcomes.includes("ok") || readOutcome !== "ok",
  `ROLLBACK: ${rollbackOutcomes[0]}; the next read: ${readOutcome}`,
);
