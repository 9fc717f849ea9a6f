// Statements pipelined behind a BEGIN that the node refuses must not autocommit.
// Bug id: known-01.
import { once } from "node:events";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  runPipeline,
  sendAdmin,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const WebSocket = requirePackage("ws");
const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", "CREATE TABLE item (label)");
const beginStatements = IS_CONTROL
  ? { valid: { sql: "BEGIN" } }
  : { malformed_hint: { sql: "/*+ max_staleness_ms=x */ BEGIN" }, unknown_sql_id: { sql_id: 7 } };
for (const [label, begin] of Object.entries(beginStatements)) {
  const socket = new WebSocket(`${node.url.replace("http", "ws")}/db/shop/`, ["hrana3"]);
  let responseCount = 0;
  socket.on("message", () => ++responseCount).on("close", () => (responseCount = Infinity));
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello", jwt: null }));
  const statements = [begin, { sql: `INSERT INTO item VALUES ('${label}')` }, { sql: "ROLLBACK" }];
  [{ type: "open_stream" }, ...statements.map((stmt) => ({ type: "execute", stmt }))].forEach(
    (request, index) =>
      socket.send(
        JSON.stringify({
          type: "request",
          request_id: index,
          request: { ...request, stream_id: 1 },
        }),
      ),
  );
  await waitUntil(() => responseCount >= 5, 20000, "all responses arrive");
  socket.close();
}
const labels = (await runPipeline(node, "shop", "SELECT label FROM item")).rows[0].flat();
reportVerdict(labels.length > 0, `rows that survived ROLLBACK: [${labels}]`);
