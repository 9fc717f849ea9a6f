// A node commits a write and stops, with its record of the baton. A proxy repeats the request on another node, which must not
// run it again. CONTROL=1 stops the node before the first request.
// Bug id: client-50.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner, others } = await createDatabase(
  await startCluster({ nodesPerRegion: 3 }),
  "app",
  "CREATE TABLE items (name)",
);
const [streamNode, otherNode] = others;
const { baton } = await runPipeline(streamNode, "app", "SELECT 1", { keepOpen: true });
const sendWrite = (node) =>
  runPipeline(node, "app", "INSERT INTO items VALUES (1)", { baton, keepOpen: true });
if (!IS_CONTROL) await sendWrite(streamNode);
process.kill(streamNode.pid, "SIGKILL");
await waitUntilServing(otherNode, "app");
for (const node of [otherNode, owner]) await sendWrite(node);
const [rows] = await runStatements(owner, "app", "SELECT * FROM items");
reportVerdict(rows.length !== 1, `the write has run ${rows.length} times`);
