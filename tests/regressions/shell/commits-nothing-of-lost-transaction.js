// At the prompt of `wakedb shell`, the lines after a lost transaction commit one by one.
// It needs `script` from util-linux for a terminal, like tests/cli/command_line.js.
// Bug id: client-03.
import { spawn } from "node:child_process";
import { once } from "node:events";

import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster, WAKEDB, waitUntil } from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const cluster = await startCluster({ nodesPerRegion: 2 });
const {
  owner,
  others: [entryNode],
} = await createDatabase(cluster, "bank", [
  "CREATE TABLE accounts (name, balance)",
  "INSERT INTO accounts VALUES ('a', 100), ('b', 0)",
]);

const terminal = spawn(
  "script",
  ["-qec", `exec "${WAKEDB}" shell bank --url ${entryNode.url}`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "dumb" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => {
  output += bytes;
});
await waitUntil(() => output.includes("bank>"), 20000, "the prompt appears");
terminal.stdin.write("BEGIN IMMEDIATE;\n");
await waitUntil(() => output.includes("bank*>"), 20000, "the transaction is open");

if (!IS_CONTROL) process.kill(owner.pid, "SIGKILL");
await waitUntilServing(entryNode, "bank");
// One paste. It ends with ROLLBACK, so nothing may change.
terminal.stdin.write(
  "UPDATE accounts SET balance = balance - 50 WHERE name = 'a';\nUPDATE accounts SET balance = balance + 50 WHERE name = 'b';\nROLLBACK;\n",
);
const exited = once(terminal, "exit");
const quitTimer = setInterval(() => terminal.stdin.write(".quit\n"), 1000);
terminal.stdin.on("error", () => {});
await exited;
clearInterval(quitTimer);

console.log(output.replaceAll("\r", ""));
const balances = (
  await runStatements(entryNode, "bank", [
    "SELECT group_concat(balance, ' and ' ORDER BY name) FROM accounts",
  ])
)[0][0][0];
reportVerdict(
  balances !== "100 and 0",
  `after BEGIN, two UPDATEs and ROLLBACK the balances are ${balances}, expected 100 and 0`,
);
