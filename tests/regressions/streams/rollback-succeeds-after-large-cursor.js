// A transaction reads through an HTTP cursor, and its node then restarts. CONTROL=1 keeps the cursor's results under 64 KiB.
// Bug id: core-10.
import {
  IS_CONTROL,
  reportVerdict,
  restartNode,
  runPipeline,
  sendAdmin,
  sendRequest,
  sleep,
  startCluster,
} from "../support/harness.js";

const {
  nodes: [node],
} = await startCluster();
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", [
  "CREATE TABLE orders(id, note)",
  "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 1000) INSERT INTO orders SELECT n, hex(zeroblob(100)) FROM numbers",
]);
const begin = await runPipeline(node, "shop", "BEGIN", { keepOpen: true });
const cursor = await sendRequest(`${node.url}/db/shop/v3/cursor`, {
  body: {
    baton: begin.baton,
    batch: { steps: [{ stmt: { sql: `SELECT * FROM orders LIMIT ${IS_CONTROL ? 10 : 1000}` } }] },
  },
});
if (cursor.status !== 200) throw new Error(`the cursor got ${cursor.status} ${cursor.text}`);
const { baton } = JSON.parse(cursor.text.split("\n")[0]);

process.kill(node.pid, "SIGKILL");
await sleep(1000);
await restartNode(node);
const rollback = await runPipeline(node, "shop", "ROLLBACK", { baton, keepOpen: true });
if (![200, 400].includes(rollback.status))
  throw new Error(`ROLLBACK got ${rollback.status} ${rollback.text}`);
reportVerdict(
  rollback.status !== 200 || rollback.errors[0] !== undefined,
  `ROLLBACK of the lost transaction got ${rollback.status} ${rollback.json.message ?? ""}`,
);
