// The prompt's keep-alive query pins the snapshot of a deferred transaction before the operator's first statement.
// CONTROL=1 sends the same statements, with the same delays, on a stream of its own.
// It needs `script` from util-linux for a terminal, like tests/cli/command_line.js.
// Bug id: client-09.
import { spawn } from "node:child_process";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  WAKEDB,
  waitUntil,
} from "../support/harness.js";

setTimeout(() => {
  throw new Error("the reproduction exceeded 120 s");
}, 120000);
const { owner } = await createDatabase(await startCluster(), "shop", ["CREATE TABLE orders (id)"]);

async function openShell() {
  const terminal = spawn(
    "script",
    ["-qec", `exec "${WAKEDB}" shell shop --url ${owner.url}`, "/dev/null"],
    { env: { PATH: process.env.PATH, TERM: "dumb" } },
  );
  process.on("exit", () => terminal.kill("SIGKILL"));
  let output = "";
  terminal.stdout.on("data", (bytes) => {
    output += bytes;
  });
  const waitForPrompt = () =>
    waitUntil(() => /shop\*?> $/.test(output), 20000, "the prompt appears");
  await waitForPrompt();
  return async (sql) => {
    output = "";
    terminal.stdin.write(`${sql};\n`);
    await waitForPrompt();
    return output;
  };
}
let baton = null;
const runStatement = !IS_CONTROL
  ? await openShell()
  : async (sql) => {
      const response = await runPipeline(owner, "shop", sql, { baton, keepOpen: true });
      baton = response.baton;
      return response.text;
    };

// Returns the output of `sql` as the first statement of a transaction, after another client's acknowledged write.
async function runAfterOtherWrite(sql) {
  await runStatement("BEGIN");
  await sleep(2000);
  await runStatements(owner, "shop", ["INSERT INTO orders VALUES (1)"]);
  const output = await runStatement(sql);
  await runStatement("ROLLBACK");
  return output;
}
const rowCount = /count=(\d+)/.exec(
  await runAfterOtherWrite("SELECT 'count=' || count(*) AS n FROM orders"),
)[1];
const writeError = /SQLITE_\w+/.exec(
  await runAfterOtherWrite("INSERT INTO orders VALUES (2)"),
)?.[0];
reportVerdict(
  rowCount !== "1" || writeError !== undefined,
  `the first read saw ${rowCount} of 1 acknowledged rows, and a first write got ${writeError ?? "no error"}`,
);
