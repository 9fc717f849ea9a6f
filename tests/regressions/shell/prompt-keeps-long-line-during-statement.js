// A line that reaches the shell's prompt while a statement runs is cut to 4,095 bytes, and the shortened value
// is committed without an error. CONTROL=1 sends it after that statement. It needs `script` from util-linux.
// Bug id: client-114.
import { spawn } from "node:child_process";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(await harness.startCluster(), "shop", [
  "CREATE TABLE event(a)",
  "CREATE TABLE article(body)",
]);
const terminal = spawn(
  "script",
  ["-qec", `"${harness.WAKEDB}" shell shop --url ${owner.url}; stty -a`, "/dev/null"],
  { env: { PATH: process.env.PATH, TERM: "xterm" } },
);
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
const waitForPrompt = (count) =>
  harness.waitUntil(() => output.split("shop>").length > count, 20000, `prompt ${count} appears`);
await waitForPrompt(1);

const body = `${"x".repeat(6000)}\nSecond paragraph.`;
const pasteArticle = () => terminal.stdin.write(`INSERT INTO article VALUES ('${body}');\n`);
// Another writer delays the first statement.
const { baton } = await harness.runPipeline(owner, "shop", "BEGIN IMMEDIATE", { keepOpen: true });
terminal.stdin.write("INSERT INTO event VALUES (1);\n");
await harness.sleep(500);
if (!harness.IS_CONTROL) pasteArticle();
await harness.sleep(500);
await harness.runPipeline(owner, "shop", "ROLLBACK", { baton });
await waitForPrompt(2);
if (harness.IS_CONTROL) pasteArticle();
await waitForPrompt(3);
const [rows] = await runStatements(owner, "shop", "SELECT body FROM article");
terminal.stdin.write(".quit\n");
await harness.waitUntil(() => output.includes("icanon"), 20000, "stty prints the terminal's mode");
const isCanonical = !output.includes("-icanon");
harness.reportVerdict(
  rows[0]?.[0] !== body || !isCanonical,
  `stored ${rows[0]?.[0].length} of ${body.length} characters; canonical mode after the exit: ${isCanonical}`,
);
