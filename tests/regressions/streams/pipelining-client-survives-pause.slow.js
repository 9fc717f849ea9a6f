// The check for a close frame after a pause must not disconnect a client that keeps sending,
// also if it sends more in total than the node reads ahead. CONTROL=1 omits the pause.
// Bug id: client-62.
import { createDatabase, openWebSocket, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", ["CREATE TABLE sizes (size)"]);
const { socket, sendRequest } = await openWebSocket(owner, "shop");
await sendRequest({ type: "open_stream", stream_id: 1 });
const stmt = {
  sql: "INSERT INTO sizes VALUES (length(?))",
  args: [{ type: "text", value: "x".repeat(500000) }],
};
const sendWrites = (length) =>
  Array.from({ length }, () => sendRequest({ type: "execute", stream_id: 1, stmt }));
if (!IS_CONTROL) process.kill(owner.pid, "SIGSTOP");
const writes = sendWrites(20);
await sleep(1500);
process.kill(owner.pid, "SIGCONT");
await Promise.race([writes[0], new Promise((resolve) => socket.once("ping", resolve))]);
writes.push(...sendWrites(150));
const errors = (await Promise.all(writes)).flatMap((response) => response.error?.code ?? []);
const [[[rowCount]]] = await runStatements(owner, "shop", ["SELECT count(*) FROM sizes"]);
reportVerdict(
  errors.length > 0 || Number(rowCount) !== writes.length,
  `${rowCount} of ${writes.length} writes took effect; errors: ${[...new Set(errors)]}`,
);
