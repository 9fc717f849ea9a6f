// Writes are queued on their streams when the node is paused. It starts the next ones when it resumes, before it has
// read their clients' close frames, and so replaces the application's later write. CONTROL=1 omits the pause.
// Bug id: client-70.
import { createDatabase, openWebSocket, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE documents (revision)",
  "INSERT INTO documents VALUES ('initial')",
]);
const openStream = async (node) => {
  const { socket, sendRequest } = await openWebSocket(node, "shop");
  await sendRequest({ type: "open_stream", stream_id: 1 });
  const executeSql = (sql) => sendRequest({ type: "execute", stream_id: 1, stmt: { sql } });
  return { socket, sendRequest, executeSql };
};
const lockHolder = await openStream(owner);
const client = await openStream(entryNode);
await client.executeSql("UPDATE documents SET revision = 'earlier'");
await lockHolder.executeSql("BEGIN IMMEDIATE");
client.executeSql("DELETE FROM documents WHERE false");
client.executeSql("UPDATE documents SET revision = 'abandoned'");
await client.sendRequest({ type: "open_stream", stream_id: 2 });
await sleep(100);
if (!IS_CONTROL) process.kill(entryNode.pid, "SIGSTOP");
client.executeSql(`SELECT '${"x".repeat(20000000)}'`);
client.socket.close();
await sleep(1100);
await lockHolder.executeSql("UPDATE documents SET revision = 'later'");
await lockHolder.executeSql("COMMIT");
await sleep(100);
process.kill(entryNode.pid, "SIGCONT");
await sleep(2000);
const [[[revision]]] = await runStatements(owner, "shop", ["SELECT revision FROM documents"]);
reportVerdict(revision === "abandoned", `the document is ${revision}`);
