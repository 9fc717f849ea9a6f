// The shell's prompt silently drops U+0080 to U+009F from a pasted statement, which then deletes other rows. Text
// that was decoded as Latin-1 has those characters. It needs `script` from util-linux. CONTROL=1 uses char().
// Bug id: client-143.
import { spawn } from "node:child_process";
import { IS_CONTROL, reportVerdict, WAKEDB, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const node = await cluster.addNode("a", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", [
  "CREATE TABLE notes (body)",
  "INSERT INTO notes VALUES ('château'), ('itâ' || char(0x80, 0x99) || 's')",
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
const pattern = IS_CONTROL ? "'%â' || char(0x80, 0x99) || '%'" : "'%â\u0080\u0099%'";
await enterLine(`DELETE FROM notes WHERE body LIKE ${pattern};`);

const { rows } = await cluster.requireSql(node, "shop", "SELECT body FROM notes");
reportVerdict(
  String(rows[0]) !== "château",
  `the remaining notes are [${rows[0]}], expected only château`,
);
