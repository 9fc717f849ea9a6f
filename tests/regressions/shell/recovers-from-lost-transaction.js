// At the prompt of `wakedb shell`, ROLLBACK after a lost transaction is not sent. The stream still
// requires it, so each retry of the transaction fails.
// It needs `script` from util-linux for a terminal. CONTROL=1 leaves the primary running.
// Bug id: client-28.
import { spawn } from "node:child_process";
import { once } from "node:events";

import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster, WAKEDB, waitUntil } from "../support/harness.js";

const RETRY_COUNT = 3;
const cluster = await startCluster({ nodesPerRegion: 2 });
const {
  owner,
  others: [entryNode],
} = await createDatabase(cluster, "shop", ["CREATE TABLE orders (id)"]);

const terminal = spawn(
  "script",
  ["-qec", `exec "${WAKEDB}" shell shop --url ${entryNode.url}`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "dumb" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
await waitUntil(() => output.includes("shop>"), 20000, "the prompt appears");
terminal.stdin.write("BEGIN IMMEDIATE;\n");
await waitUntil(() => output.includes("shop*>"), 20000, "the transaction is open");

if (!IS_CONTROL) process.kill(owner.pid, "SIGKILL");
await waitUntilServing(entryNode, "shop");
terminal.stdin.write("INSERT INTO orders VALUES (0);\nROLLBACK;\n");
terminal.stdin.write("BEGIN;\nINSERT INTO orders VALUES (1);\nCOMMIT;\n".repeat(RETRY_COUNT));
const exited = once(terminal, "exit");
const quitTimer = setInterval(() => terminal.stdin.write(".quit\n"), 1000);
terminal.stdin.on("error", () => {});
await exited;
clearInterval(quitTimer);

console.log(output.replaceAll("\r", ""));
const [[[orderCount]]] = await runStatements(entryNode, "shop", ["SELECT count(*) FROM orders"]);
reportVerdict(
  Number(orderCount) !== RETRY_COUNT,
  `${orderCount} of ${RETRY_COUNT} transactions after the ROLLBACK committed`,
);
