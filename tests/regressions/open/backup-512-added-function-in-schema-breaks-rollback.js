// A node with max_format_level = 3 stores an index on an added function, and is rolled back to 0.3.0.
// CONTROL=1 uses a function that 0.3.0 has.
import {
  formatBucketUrl,
  requireAdmin,
  requireSql,
  startNode,
  stopNode,
} from "../support/backup_cluster.js";
import {
  getReleasePath,
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
} from "../support/harness.js";
import * as processes from "../support/serve_processes.js";

const stores = { us: formatBucketUrl("wakedb", await processes.startLocalStore()) };
const startPreviousRelease = () => startNode("us-1", { stores, binary: getReleasePath("0.3.0") });
let node = await startPreviousRelease();
await requireAdmin(node, "PUT", "/databases/shop", {});
await requireSql(node, "shop", [
  "CREATE TABLE t(id TEXT)",
  "INSERT INTO t VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11')",
]);
await stopNode(node, "SIGTERM");

node = await startNode("us-1", { stores, flags: ["--max-format-level=3"] });
const creation = await runPipeline(
  node,
  "shop",
  `CREATE INDEX i ON t(${IS_CONTROL ? "lower" : "uuid_blob"}(id))`,
);
await stopNode(node, "SIGTERM");

node = await startPreviousRelease();
const write = await runPipeline(node, "shop", "INSERT INTO t VALUES (NULL)");
const verification = await sendAdmin(node, "POST", "/databases/shop/verify", {});
reportVerdict(
  write.errors[0] !== undefined || verification.status !== 200,
  `CREATE INDEX: ${creation.errors[0]?.message ?? "ok"}; after the rollback, INSERT: ${write.errors[0]?.message ?? "ok"}; verify: ${verification.status} ${verification.json?.code ?? ""}`,
);
