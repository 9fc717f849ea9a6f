// At the prompt, a ROLLBACK after a failed keep-alive succeeds without a message, although the shell has
// dropped its stream. Later statements run without its PRAGMAs and temporary tables.
// It needs `script` from util-linux. CONTROL=1 leaves the primary running.
// TRIGGER=idle needs no fault: the user returns to an open transaction after 70 s.
// Bug id: client-40.
import { spawn } from "node:child_process";

import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  sleep,
  startCluster,
  WAKEDB,
  waitUntil,
} from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE customers (id INTEGER PRIMARY KEY)",
  "CREATE TABLE orders (customer REFERENCES customers ON DELETE CASCADE)",
  "CREATE TABLE prices (amount)",
  "INSERT INTO customers VALUES (1)",
  "INSERT INTO orders VALUES (1)",
  "INSERT INTO prices VALUES (1)",
]);
const terminal = spawn(
  "script",
  ["-qec", `exec "${WAKEDB}" shell shop --url ${entryNode.url}`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "dumb" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
const countPrompts = () => output.match(/shop\*?> /g)?.length ?? 0;
async function enterLine(line) {
  const promptCount = countPrompts();
  terminal.stdin.write(`${line}\n`);
  await waitUntil(() => countPrompts() > promptCount, 30000, `the prompt follows ${line}`);
}
await waitUntil(countPrompts, 20000, "the prompt appears");
await enterLine("PRAGMA foreign_keys = OFF;");
await enterLine("CREATE TEMP TABLE prices AS SELECT * FROM main.prices;");
await enterLine("BEGIN IMMEDIATE;");
if (!IS_CONTROL && process.env.TRIGGER === "idle") await sleep(70000);
else if (!IS_CONTROL) process.kill(owner.pid, "SIGKILL");
await waitUntilServing(entryNode, "shop");
// The shell sends a keep-alive each second.
terminal.stdin.write("ROLL");
await sleep(2500);
await enterLine("BACK;");
// Pasted lines are entered after an error too.
for (const sql of ["DELETE FROM prices;", "REPLACE INTO customers VALUES (1);"])
  await enterLine(sql);

console.log(output.replaceAll("\r", ""));
const [[rowCounts]] = await runStatements(entryNode, "shop", [
  "SELECT (SELECT count(*) FROM prices), (SELECT count(*) FROM orders)",
]);
reportVerdict(
  rowCounts.includes("0"),
  `main.prices and orders have ${rowCounts.join(" and ")} rows, expected 1 and 1`,
);
