// A read-only cursor runs on a stream that has a temporary table, while another client commits.
// CONTROL=1 omits the temporary table.
// Bug id: core-02.
import { once } from "node:events";
import http from "node:http";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/bank", {});
await runPipeline(node, "bank", [
  "CREATE TABLE accounts(name, balance)",
  "INSERT INTO accounts VALUES ('a', 100), ('b', 0)",
]);
const { baton } = await runPipeline(
  node,
  "bank",
  IS_CONTROL ? "SELECT 1" : "CREATE TEMP TABLE scratch(value)",
  { keepOpen: true },
);

// The second step returns 40 MB, so it cannot end before the client reads the response.
const steps = [
  "SELECT balance FROM accounts WHERE name = 'a'",
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 4000) SELECT hex(zeroblob(5000)) FROM numbers",
  "SELECT balance FROM accounts WHERE name = 'b'",
].map((sql) => ({ stmt: { sql } }));
const request = http.request(`${node.url}/db/bank/v3/cursor`, {
  method: "POST",
  headers: { "content-type": "application/json" },
  timeout: 60000,
});
request
  .on("timeout", () => request.destroy(new Error("the cursor timed out")))
  .end(JSON.stringify({ baton, batch: { steps } }));
const [response] = await once(request, "response");
if (response.statusCode !== 200) throw new Error(`the cursor got status ${response.statusCode}`);
const transfer = await runPipeline(node, "bank", "UPDATE accounts SET balance = 100 - balance");
if (transfer.status !== 200) throw new Error(`the transfer got status ${transfer.status}`);

const chunks = [];
for await (const chunk of response) chunks.push(chunk);
const entries = Buffer.concat(chunks)
  .toString()
  .trim()
  .split("\n")
  .filter((line) => line.length < 2000)
  .map((line) => JSON.parse(line));
const balances = entries
  .filter((entry) => entry.type === "row")
  .map((entry) => Number(entry.row[0].value));
if (balances.length !== 2) throw new Error(`expected 2 balances, got ${JSON.stringify(entries)}`);
const headerToken = response.headers["wakedb-commit-token"],
  finalToken = entries.at(-1).commit_token;
console.log({ balances, headerToken, finalToken });
reportVerdict(
  balances[0] + balances[1] !== 100 || headerToken !== finalToken,
  `the cursor read balances ${balances.join(" + ")} (every commit has a total of 100); its header token is ${headerToken === finalToken ? "its final token" : "older than its rows"}`,
);
