// After a cursor that wrote and streamed over 256 KiB, a slow request through another node no longer keeps the
// stream alive, and the stream cannot resume. CONTROL=1 sends that request to the stream's node.
// Bug id: client-124.
import { once } from "node:events";
import http from "node:http";
import { text as readText } from "node:stream/consumers";
import { IS_CONTROL, reportVerdict, sendRequest, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({
  settings: { stream_idle_timeout: "3s", idle_transaction_timeout: "2s" },
});
const node = await cluster.addNode("a", "us");
const otherNode = await cluster.addNode("b", "us");
await waitUntil(async () => (await cluster.readFormatLevel(node)) >= 3, 60000, "format level 3");
await cluster.requireAdmin(node, "PUT", "/databases/db", {});
const steps = ["CREATE TABLE item(a)", "SELECT zeroblob(1000000)"].map((sql) => ({
  stmt: { sql },
}));
const { text } = await sendRequest(`${node.url}/db/db/v3/cursor`, { body: { batch: { steps } } });
const { baton } = JSON.parse(text.split("\n")[0]);
const stmt = {
  sql: "INSERT INTO item VALUES (?)",
  args: [{ type: "text", value: "x".repeat(3e6) }],
};
const body = JSON.stringify({ baton, requests: [{ type: "execute", stmt }] });
const request = http.request(`${(IS_CONTROL ? node : otherNode).url}/db/db/v3/pipeline`, {
  method: "POST",
  headers: { "content-type": "application/json", "content-length": body.length },
});
const responded = once(request, "response");
for (let offset = 0; offset < body.length; offset += 50000) {
  request.write(body.slice(offset, offset + 50000));
  await sleep(100);
}
const [response] = await responded;
const { code = "" } = JSON.parse(await readText(response));

// A ROLLBACK with a close also succeeds while such a cursor is unread.
const largeSteps = [
  "DELETE FROM item",
  "WITH n(i) AS (SELECT 1 UNION ALL SELECT i FROM n) SELECT zeroblob(100000) FROM n" +
    (IS_CONTROL ? " LIMIT 1" : ""),
].map((sql) => ({ stmt: { sql } }));
const cursorRequest = http.request(`${node.url}/db/db/v3/cursor`, {
  method: "POST",
  headers: { "content-type": "application/json" },
});
cursorRequest.end(JSON.stringify({ batch: { steps: largeSteps } }));
const [cursor] = await once(cursorRequest, "response");
cursor.on("error", () => {});
let prefix = "";
await waitUntil(() => (prefix += cursor.read() ?? "").includes("\n"), 20000, "the cursor's baton");
const rollback = await cluster.runSql(node, "db", "ROLLBACK", {
  baton: JSON.parse(prefix.split("\n")[0]).baton,
});
reportVerdict(
  response.statusCode !== 200 || rollback.status !== 200,
  `upload: ${response.statusCode} ${code}, ROLLBACK: ${rollback.status}`,
);
