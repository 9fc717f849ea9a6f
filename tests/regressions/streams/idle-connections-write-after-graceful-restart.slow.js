// Five libsql connections are idle while other streams commit 1,400 writes. Their node restarts gracefully, and each connection then
// sends one write, which nothing repeats. CONTROL=1 omits the other streams' writes.
import { createDatabase, isProcessRunning, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  restartNode,
  runPipeline,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const Database = requirePackage("libsql");
const cluster = await startCluster({ nodesPerRegion: 2 });
const { owner, others } = await createDatabase(cluster, "app", "CREATE TABLE items (name)");
const [streamNode] = others;
const connections = Array.from({ length: 5 }, () => new Database(`${streamNode.url}/db/app/`, {}));
for (const connection of connections) connection.prepare("SELECT 1").all();
async function runWriter() {
  let { baton } = await runPipeline(owner, "app", "SELECT 1", { keepOpen: true });
  for (let count = 0; count < 70; ++count)
    ({ baton } = await runPipeline(owner, "app", "INSERT INTO items VALUES (1)", {
      baton,
      keepOpen: true,
    }));
}
if (!IS_CONTROL) await Promise.all(Array.from({ length: 20 }, runWriter));
process.kill(streamNode.pid, "SIGTERM");
await waitUntil(() => !isProcessRunning(streamNode.pid), 60000, "the node has exited");
await restartNode(streamNode);
await waitUntilServing(streamNode, "app");
const errors = [];
for (const connection of connections) {
  try {
    connection.exec("INSERT INTO items VALUES (2)");
  } catch (error) {
    errors.push(error.message);
  }
}
reportVerdict(errors.length > 0, `${errors.length} of 5 writes failed ${errors[0] ?? ""}`);
