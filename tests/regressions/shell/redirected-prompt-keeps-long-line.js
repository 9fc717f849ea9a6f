// The terminal truncates a line to 4,095 bytes, and the shortened value is committed, if the prompt's stderr is
// redirected, TERM is emacs, or the line arrives during the shell's first request. CONTROL=1 omits those cases.
// It needs `script` from util-linux.
// Bug id: client-114.
import { spawn } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(
  await harness.startCluster(),
  "shop",
  "CREATE TABLE article(body)",
);
const body = `${"x".repeat(6000)}\nSecond paragraph.`;
const input = `INSERT INTO article VALUES ('${body}');\nSELECT upper('done');\n`;

// Returns the URL of a proxy that forwards its first connection only after `handleConnection`.
async function startProxy(handleConnection) {
  const { hostname, port } = new URL(owner.url);
  let handled;
  const server = net.createServer(async (socket) => {
    socket.on("error", () => socket.destroy());
    await (handled ??= handleConnection());
    const upstream = net.connect(port, hostname).on("error", () => socket.destroy());
    socket.pipe(upstream).pipe(socket);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return `http://127.0.0.1:${server.address().port}`;
}

async function pasteArticle({ terminalType = "xterm", redirection = "", isTypeahead = false }) {
  let output = "";
  const waitForOutput = (text) =>
    harness.waitUntil(() => output.includes(text), 60000, `the terminal shows ${text.slice(0, 9)}`);
  const url = await startProxy(async () => {
    terminal.stdin.write(isTypeahead ? input : "SELECT upper('ready');\n");
    if (isTypeahead) await waitForOutput("x".repeat(1000));
  });
  const terminal = spawn(
    "script",
    ["-qec", `"${harness.WAKEDB}" shell shop --url ${url} ${redirection}`, "/dev/null"],
    { env: { PATH: process.env.PATH, TERM: terminalType } },
  );
  process.on("exit", () => terminal.kill("SIGKILL"));
  terminal.stdout.on("data", (bytes) => (output += bytes));
  if (!isTypeahead) {
    await waitForOutput("READY");
    terminal.stdin.write(input);
  }
  await waitForOutput("DONE");
}

const modes = [{}];
if (!harness.IS_CONTROL) {
  modes.push(
    { redirection: "2>/dev/null" },
    { redirection: "</dev/tty 2>&1 | cat" },
    { terminalType: "emacs" },
    { isTypeahead: true },
  );
}
const failures = [];
for (const mode of modes) {
  await pasteArticle(mode);
  const [[[storedBody]]] = await runStatements(owner, "shop", "DELETE FROM article RETURNING body");
  if (storedBody !== body) failures.push(`${storedBody.length} for ${JSON.stringify(mode)}`);
}
harness.reportVerdict(
  failures.length > 0,
  `stored lengths other than ${body.length}: [${failures.join("; ")}]`,
);
