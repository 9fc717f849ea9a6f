// At the prompt, after the response to an outermost RELEASE is lost, the shell says "the transaction
// was rolled back" and "nothing was committed", although it has committed. CONTROL=1 loses no response.
// Bug id: client-76.
import { spawn } from "node:child_process";
import { once } from "node:events";
import net from "node:net";
import { createDatabase, runStatements } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const { owner } = await createDatabase(
  await harness.startCluster(),
  "shop",
  "CREATE TABLE orders(id)",
);
const proxy = net.createServer((client) => {
  const node = net.connect(new URL(owner.url).port, "127.0.0.1").on("error", () => {});
  let dropsResponse = false;
  client
    .on("error", () => {})
    .on("data", (bytes) => {
      dropsResponse ||= !harness.IS_CONTROL && bytes.includes("RELEASE");
      node.write(bytes);
    });
  node.on("data", (bytes) => (dropsResponse ? client.destroy() : client.write(bytes)));
});
await once(proxy.listen(await harness.findFreePort(), "127.0.0.1"), "listening");
const command = `exec "${harness.WAKEDB}" shell shop --url http://127.0.0.1:${proxy.address().port}`;
const terminal = spawn("script", ["-qec", command, "/dev/null"], {
  env: { PATH: process.env.PATH, TERM: "dumb" },
});
process.on("exit", () => terminal.kill("SIGKILL"));
let output = "";
terminal.stdout.on("data", (bytes) => (output += bytes));
const countPrompts = () => output.match(/shop\*?> /g)?.length ?? 0;
await harness.waitUntil(countPrompts, 20000, "the prompt appears");
for (const line of [
  "SAVEPOINT a;",
  "INSERT INTO orders VALUES (1);",
  "RELEASE a;",
  "SELECT * FROM orders;",
  "COMMIT;",
]) {
  const promptCount = countPrompts();
  terminal.stdin.write(`${line}\n`);
  await harness.waitUntil(() => countPrompts() > promptCount, 30000, `the prompt follows ${line}`);
}
console.log(output.replaceAll("\r", ""));
const [rows] = await runStatements(owner, "shop", "SELECT * FROM orders");
const reportsRollback = /was rolled back|nothing was committed/.test(output);
harness.reportVerdict(
  reportsRollback && rows.length > 0,
  `reportsRollback=${reportsRollback}, and orders has ${rows.length} row`,
);
