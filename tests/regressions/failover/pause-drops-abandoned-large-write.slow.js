// A node that resumes from a pause must not execute a write whose client timed out
// meanwhile, also if its body exceeds the socket's receive buffer. CONTROL=1 sends small bodies.
// Bug id: core-18.
import { IS_CONTROL, reportVerdict, sleep } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const BODY_BYTES = Number(process.env.BODY_BYTES ?? (IS_CONTROL ? 1000 : 1000000));
const PAUSE_MS = Number(process.env.PAUSE_MS ?? 6000);
const WRITE_COUNT = 16;
const cluster = await ManualCluster.start();
const node = await cluster.addNode("us-1", "us");
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
await cluster.requireSql(node, "shop", "CREATE TABLE document (content)");
const sql = `INSERT INTO document VALUES ('${"x".repeat(BODY_BYTES)}')`;

node.process.kill("SIGSTOP");
await sleep(100);
await Promise.all(
  Array.from({ length: WRITE_COUNT }, () => cluster.runSql(node, "shop", sql, { timeoutMs: 1000 })),
);
await sleep(PAUSE_MS);
node.process.kill("SIGCONT");
await sleep(3000);

const { rows } = await cluster.requireSql(node, "shop", "SELECT count(*) FROM document");
const lateWriteCount = Number(rows[0][0][0]);
reportVerdict(
  lateWriteCount > 0,
  `${lateWriteCount} of ${WRITE_COUNT} writes of ${BODY_BYTES} bytes took effect ${PAUSE_MS} ms after their clients disconnected`,
);
