// If the prompt's stderr is redirected, the terminal truncates a line to 4,095 bytes, and the shortened value is
// committed. CONTROL=1 leaves stderr on the terminal. It needs `script` from util-linux.
import { spawn } from "node:child_process";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(
  await harness.startCluster(),
  "shop",
  "CREATE TABLE article(body)",
);
const redirection = harness.IS_CONTROL ? "" : "2>/dev/null";
const terminal = spawn(
  "script",
  ["-qec", `"${harness.WAKEDB}" shell shop --url ${owner.url} ${redirection}`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "xterm" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
terminal.stdin.write("SELECT upper('ready');\n");
await harness.waitUntil(() => output.includes("READY"), 20000, "the shell answers");
const body = `${"x".repeat(6000)}\nSecond paragraph.`;
terminal.stdin.write(`INSERT INTO article VALUES ('${body}');\nSELECT upper('done');\n`);
await harness.waitUntil(() => output.includes("DONE"), 60000, "the last statement has run");
const [[[storedBody]]] = await runStatements(owner, "shop", "SELECT body FROM article");
harness.reportVerdict(
  storedBody !== body,
  `stored ${storedBody.length} of ${body.length} characters`,
);
