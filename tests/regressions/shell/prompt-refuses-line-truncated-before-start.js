// The terminal truncates a line of over 4,095 bytes that arrives before the shell starts. The shell must not run it,
// but must run as much input in shorter lines. CONTROL=1 omits the long line. It needs `script` from util-linux.
// Bug id: client-114.
import { spawn } from "node:child_process";
import fs from "node:fs";
import path from "node:path";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(await harness.startCluster(), "shop", [
  "CREATE TABLE article(body)",
]);

/** Types an INSERT of `body`, starts the shell, and returns the terminal's output. */
async function typeBeforeStart(body) {
  const startPath = path.join(harness.createTemporaryDirectory(), "start");
  const command = `echo waiting; until [ -e "${startPath}" ]; do sleep 0.05; done
    "${harness.WAKEDB}" shell shop --url ${owner.url}; echo "exit code $?"`;
  const terminal = spawn("script", ["-qec", command, "/dev/null"], {
    env: { PATH: process.env.PATH, TERM: "dumb" },
  });
  process.on("exit", () => terminal.kill("SIGKILL"));
  let output = "";
  terminal.stdout.on("data", (bytes) => (output += bytes));
  const waitForOutput = (pattern) =>
    harness.waitUntil(() => pattern.test(output), 60000, `the output matches ${pattern}`);
  await waitForOutput(/waiting/);
  terminal.stdin.write(`INSERT INTO article VALUES ('${body}');\n.quit\n`);
  // The terminal has echoed its first line.
  await waitForOutput(/x\r\n/);
  fs.writeFileSync(startPath, "");
  await waitForOutput(/exit code \d+/);
  return output;
}

const shortLines = `${"x".repeat(100)}\n`.repeat(60);
await typeBeforeStart(shortLines);
const output = harness.IS_CONTROL ? "" : await typeBeforeStart(`${"x".repeat(6000)}\nThe end.`);
const [rows] = await runStatements(owner, "shop", "SELECT body FROM article");
harness.reportVerdict(
  String(rows) !== shortLines || harness.IS_CONTROL === output.includes("has truncated a line"),
  `the stored bodies have [${rows.map(([body]) => body.length)}] characters, expected [${shortLines.length}]`,
);
