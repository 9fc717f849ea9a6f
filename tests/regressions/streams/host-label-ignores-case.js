// The case of `Host` selects the database.
// Bug id: review-06.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  sendRequest,
  startLocalStore,
  startNode,
} from "../support/serve_processes.js";

// Both spellings are the same host (RFC 9110, 4.2.3), so they must not select different databases.
const node = await startNode("a", await startLocalStore());
requireStatus(await sendAdminRequest(node, "PUT", "databases/shop", {}), 201);
requireStatus(await runPipeline(node, "shop", ["CREATE TABLE items (id)"]), 200);
const host = IS_CONTROL ? "shop.localhost" : "Shop.localhost";
const body = {
  baton: null,
  requests: [{ type: "execute", stmt: { sql: "SELECT count(*) FROM items" } }, { type: "close" }],
};
const response = await sendRequest("POST", `${node.url}/v3/pipeline`, body, { headers: { host } });
reportVerdict(
  response.status !== 200,
  `database shop through Host ${host}: status ${response.status}`,
);
