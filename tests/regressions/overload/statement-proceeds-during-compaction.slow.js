// Loads 160 MB in one transaction, which makes a compaction due, and updates the rows while that compaction runs.
// CONTROL=1 starts the UPDATE after the compaction.
// Bug id: backup-15.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sleep,
  startCluster,
  waitUntil,
} from "../support/harness.js";
import { requireAdmin, requireSql } from "../support/backup_store.js";

const TIMEOUT_MS = 40000;
const [node] = (await startCluster({ profile: "standard" })).nodes;
// The compaction must end during the UPDATE, so several delays are tried.
for (const delayMs of [2000, 1500, 2500, 1000, 3000]) {
  const name = `shop-${delayMs}`;
  const countLayers = async () =>
    (await requireAdmin(node, "GET", `/databases/${name}`)).layer_count;
  await requireAdmin(node, "PUT", `/databases/${name}`, {});
  await requireSql(node, name, [
    "CREATE TABLE files (version, content)",
    "WITH RECURSIVE counter(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM counter WHERE n < 40000) INSERT INTO files SELECT 1000, randomblob(3000) FROM counter",
  ]);
  await sleep(delayMs);
  if (IS_CONTROL)
    await waitUntil(async () => (await countLayers()) < 8, 25000, "the compaction ends");
  const initialLayerCount = await countLayers();
  const startTime = Date.now();
  const { status } = await runPipeline(
    node,
    name,
    "UPDATE files SET version = version + 1 WHERE rowid % 8 != 0",
    { timeoutMs: TIMEOUT_MS },
  );
  const durationMs = Date.now() - startTime;
  console.log(
    `delayMs=${delayMs}: status ${status} after ${durationMs} ms; layers ${initialLayerCount} -> ${await countLayers()}`,
  );
  if (durationMs >= TIMEOUT_MS)
    reportVerdict(true, `an UPDATE of 160 MB had not ended after ${TIMEOUT_MS} ms`);
  if (status !== 200) throw new Error(`UPDATE: status ${status}`);
  await requireAdmin(node, "DELETE", `/databases/${name}?purge=true`);
}
reportVerdict(false, "every UPDATE ended");
