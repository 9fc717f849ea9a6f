// The shell's prompt continues on a new stream after its node restarts. It must refuse a statement that would store 0
// for last_insert_rowid(), until another INSERT has set that. It needs `script` from util-linux.
// CONTROL=1 leaves the node running.
// Bug id: client-142.
import { spawn } from "node:child_process";
import { waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, WAKEDB, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (customer_id DEFAULT (last_insert_rowid()))",
  "CREATE VIEW newest AS SELECT last_insert_rowid() AS id",
  "CREATE TRIGGER add_order INSTEAD OF DELETE ON newest BEGIN INSERT INTO orders VALUES (changes()); END",
]);
const terminal = spawn(
  "script",
  ["-qec", `exec "${WAKEDB}" shell shop --url ${node.url}`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "dumb" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
const countPrompts = () => output.match(/shop\*?> /g)?.length ?? 0;
async function enterLine(line) {
  const promptCount = countPrompts();
  terminal.stdin.write(`${line}\n`);
  await waitUntil(() => countPrompts() > promptCount, 60000, `the prompt follows ${line}`);
}
await waitUntil(countPrompts, 60000, "the prompt appears");
await enterLine("INSERT INTO customers VALUES (7);");
const insertOrderSql = "INSERT INTO orders VALUES (last_insert_rowid());";
if (!IS_CONTROL) {
  await cluster.stopNode(node);
  await enterLine(insertOrderSql);
  await cluster.startNode(node);
  await waitUntilServing(node, "shop");
  // These call the functions through a default, a view and a trigger.
  await enterLine("INSERT INTO orders DEFAULT VALUES;");
  await enterLine("INSERT INTO orders SELECT id FROM newest;");
  await enterLine("DELETE FROM newest;");
}
await enterLine(insertOrderSql);
await enterLine("INSERT INTO customers VALUES (8);");
await enterLine(insertOrderSql);

console.log(output.replaceAll("\r", ""));
const { rows } = await cluster.requireSql(node, "shop", "SELECT customer_id FROM orders");
const expectedIds = IS_CONTROL ? "7,8" : "8";
reportVerdict(
  String(rows[0]) !== expectedIds || IS_CONTROL === output.includes("lost the value"),
  `the orders have the customers [${rows[0]}], expected [${expectedIds}]`,
);
