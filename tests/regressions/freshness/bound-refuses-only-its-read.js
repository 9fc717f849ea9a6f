// An old snapshot refuses only the reads whose staleness bound it exceeds.
// Bug id: core-03.
import { reportVerdict, runPipeline, sendAdmin, sleep, startCluster } from "../support/harness.js";

const [node] = (await startCluster()).nodes;
await sendAdmin(node, "PUT", "/databases/shop", {});
await runPipeline(node, "shop", ["CREATE TABLE stock AS SELECT 1", "CREATE TABLE visits(id)"]);

async function runInOldTransaction(sql, boundMs, hasLaterCommit) {
  const { baton } = await runPipeline(node, "shop", ["BEGIN", "SELECT * FROM stock"], {
    keepOpen: true,
  });
  if (hasLaterCommit) await runPipeline(node, "shop", "INSERT INTO visits VALUES (1)");
  await sleep(50);
  const response = await runPipeline(node, "shop", `/*+ max_staleness_ms=${boundMs} */ ${sql}`, {
    baton,
  });
  if (response.status === 400 && response.text.includes("older than")) return "refused";
  return response.status === 200 && !response.errors[0] ? "ok" : response.text;
}

const outcomes = [
  await runInOldTransaction("SELECT * FROM stock", 10, true),
  await runInOldTransaction("SELECT * FROM stock", 10, false),
  await runInOldTransaction("SELECT * FROM stock", 600000, true),
  await runInOldTransaction("INSERT INTO visits VALUES (2)", 10, true),
  await runInOldTransaction("COMMIT", 10, true),
];
reportVerdict(`${outcomes}` !== "refused,ok,ok,ok,ok", `outcomes: ${outcomes}`);
