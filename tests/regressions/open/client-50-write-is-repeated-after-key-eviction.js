// A write commits, other streams commit 1,400 writes, and the database sleeps, which keeps 1,024 keys. The stream's node stops, and a
// proxy repeats the write on another node. CONTROL=1 omits the other streams' writes.
import { requireAdmin } from "../support/backup_store.js";
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner, others } = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "app", [
  "CREATE TABLE payments (amount)",
  "CREATE TABLE events (id)",
]);
const [streamNode] = others;
const { baton } = await runPipeline(streamNode, "app", "SELECT 1", { keepOpen: true });
const sendPayment = (node) =>
  runPipeline(node, "app", "INSERT INTO payments VALUES (100)", { baton, keepOpen: true });
const first = await sendPayment(streamNode);
if (first.status !== 200 || first.errors[0])
  throw new Error(`the first copy failed: ${first.text}`);
async function runWriter() {
  let response = await runPipeline(owner, "app", "SELECT 1", { keepOpen: true });
  for (let count = 0; count < 70; ++count) {
    response = await runPipeline(owner, "app", "INSERT INTO events VALUES (1)", {
      baton: response.baton,
      keepOpen: true,
    });
    if (response.status !== 200) throw new Error(`a writer failed: ${response.text}`);
  }
}
if (!IS_CONTROL) await Promise.all(Array.from({ length: 20 }, runWriter));
await requireAdmin(owner, "POST", "/databases/app/sleep", {});
process.kill(streamNode.pid, "SIGKILL");
await waitUntilServing(owner, "app");
const second = await sendPayment(owner);
const [rows] = await runStatements(owner, "app", "SELECT * FROM payments");
reportVerdict(
  rows.length !== 1,
  `the write has run ${rows.length} times; its copy got ${second.status}`,
);
