// One bucket under two spellings of its endpoint is taken for two, and no database can be undeleted.
// Bug id: review-05.
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import {
  requireStatus,
  runPipeline,
  sendAdminRequest,
  startLocalStore,
  startNode,
} from "../support/serve_processes.js";

// `store` and `region_store` name one bucket. The second ends its endpoint with a slash.
const storePort = await startLocalStore();
const flags = [
  `--region-store=eu=s3://wakedb?endpoint=http://127.0.0.1:${storePort}${IS_CONTROL ? "" : "/"}`,
];
const node = await startNode("a", storePort, { flags });
if (node.child.exitCode !== null) {
  if (IS_CONTROL || !/endpoint|bucket/.test(node.readLog()))
    throw new Error(`the node exited: ${node.readLog()}`);
  reportVerdict(false, "the node refuses the configuration at start");
}
requireStatus(await sendAdminRequest(node, "PUT", "databases/db", {}), 201);
requireStatus(await runPipeline(node, "db", ["CREATE TABLE items (id)"]), 200);
requireStatus(await sendAdminRequest(node, "DELETE", "databases/db"), 200);

const { databases } = requireStatus(
  await sendAdminRequest(node, "GET", "deleted-databases"),
  200,
).json;
const undeletion = await sendAdminRequest(node, "POST", "databases/db/undelete", {
  id: databases[0].id,
});
if (undeletion.status !== 201) console.log(undeletion.text);
reportVerdict(
  databases.length !== 1 || undeletion.status !== 201,
  `1 deleted database is listed ${databases.length} times, and its undeletion by id gets ${undeletion.status}`,
);
