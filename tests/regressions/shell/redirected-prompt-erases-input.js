// If the prompt's stderr is not a terminal, as with `2>&1 | tee`, Backspace and Ctrl-U erase nothing, so erased
// text is executed and committed. CONTROL=1 leaves stderr on the terminal. It needs `script` from util-linux.
// Bug id: client-125.
import { spawn } from "node:child_process";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const BACKSPACE = "\x7f";
const CONTROL_U = "\x15";
const { owner } = await createDatabase(
  await harness.startCluster(),
  "shop",
  "CREATE TABLE item(name)",
);
const modes = [
  ["xterm", ""],
  ["dumb", ""],
];
if (!harness.IS_CONTROL) modes.push(["xterm", "2>&1"], ["xterm", "2>/dev/null"], ["emacs", ""]);
const failures = [];
for (const [terminalType, redirection] of modes) {
  await runStatements(owner, "shop", ["DELETE FROM item", "INSERT INTO item VALUES ('kept')"]);
  const terminal = spawn(
    "script",
    ["-qec", `"${harness.WAKEDB}" shell shop --url ${owner.url} ${redirection} | cat`, "/dev/null"],
    { env: { PATH: process.env.PATH, TERM: terminalType } },
  );
  process.on("exit", () => terminal.kill("SIGKILL"));
  let output = "";
  terminal.stdout.on("data", (bytes) => (output += bytes));
  terminal.stdin.write("SELECT upper('ready');\n");
  await harness.waitUntil(() => output.includes("READY"), 20000, "the shell answers");
  terminal.stdin.write(`DELETE FROM item;${CONTROL_U}SELECT 1;\n`);
  terminal.stdin.write(`INSERT INTO item VALUES ('tex${BACKSPACE}a');\nSELECT upper('done');\n`);
  await harness.waitUntil(() => output.includes("DONE"), 20000, "the last statement has run");
  const [rows] = await runStatements(owner, "shop", "SELECT name FROM item");
  if (`${rows}` !== "kept,tea")
    failures.push(`TERM=${terminalType} ${redirection}: ${encodeURI(rows)}`);
}
harness.reportVerdict(
  failures.length > 0,
  `modes with rows other than kept,tea: [${failures.join("; ")}]`,
);
