// After one failed request, a bounded read of the shell's prompt or of a serverless connection misses that
// session's own acknowledged write, if other writers make the replica lag. CONTROL=1 omits the failed request.
// It needs `script` from util-linux for a terminal.
// Bug id: client-113.
import { spawn } from "node:child_process";
import { createDatabase } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";

const ROUND_COUNT = 80;
const INVALID_SQL = "/*+ max_staleness_ms=5s */ SELECT 1";
const {
  owner,
  others: [entryNode],
} = await createDatabase(await harness.startCluster({ regions: "us,eu", rttMs: 100 }), "shop", [
  "CREATE TABLE shell(a)",
  "CREATE TABLE driver(a)",
  "CREATE TABLE file(id INTEGER PRIMARY KEY, content)",
]);
async function runWriter(id) {
  for (;;)
    await harness.runPipeline(owner, "shop", `REPLACE INTO file VALUES (${id}, randomblob(50000))`);
}
for (let id = 0; id < 8; id++) runWriter(id);

async function countStaleDriverReads() {
  const connection = harness.requirePackage("@tursodatabase/serverless").connect({
    url: `${entryNode.url}/db/shop`,
    requestHeaders: { "Wakedb-Max-Staleness-Ms": "5000" },
  });
  let staleCount = 0;
  for (let round = 1; round <= ROUND_COUNT; round++) {
    await connection.run("INSERT INTO driver VALUES (1)");
    if (!harness.IS_CONTROL) await connection.all(INVALID_SQL).catch(() => {});
    const row = await connection.get("SELECT count(*) n, last_insert_rowid() id FROM driver");
    // A new stream has neither the token nor the rowid, also if the replica does not lag.
    if (row.n < round || row.id !== round) staleCount++;
  }
  return staleCount;
}

async function countStaleShellReads() {
  const terminal = spawn(
    "script",
    ["-qec", `exec "${harness.WAKEDB}" shell shop --json --url ${entryNode.url}`, "/dev/null"],
    { env: { PATH: process.env.PATH, TERM: "dumb" } },
  );
  process.on("exit", () => terminal.kill("SIGKILL"));
  let output = "";
  terminal.stdout.on("data", (bytes) => (output += bytes));
  await harness.waitUntil(() => output.includes("shop>"), 20000, "the prompt appears");
  let staleCount = 0;
  for (let round = 1; round <= ROUND_COUNT; round++) {
    output = "";
    const statements = [
      "INSERT INTO shell VALUES (1)",
      ...(harness.IS_CONTROL ? [] : [INVALID_SQL]),
      "/*+ max_staleness_ms=5000 */ SELECT count(*) n FROM shell",
    ];
    terminal.stdin.write(statements.map((sql) => `${sql};\n`).join(""));
    await harness.waitUntil(() => /"n":\d+}/.test(output), 30000, "the shell prints the count");
    if (Number(/"n":(\d+)}/.exec(output)[1]) < round) staleCount++;
  }
  return staleCount;
}

const [driverCount, shellCount] = await Promise.all([
  countStaleDriverReads(),
  countStaleShellReads(),
]);
harness.reportVerdict(
  driverCount + shellCount > 0,
  `of ${ROUND_COUNT} reads each, ${driverCount} of serverless and ${shellCount} of the shell missed their own write`,
);
