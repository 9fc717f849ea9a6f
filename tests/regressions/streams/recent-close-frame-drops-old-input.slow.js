// Writes wait 1.3 s in the sockets of a paused node, their clients close, and the node resumes within 1 s of that.
// It executes them after the application's later write. CONTROL=1 closes at once, in a pause of the same length.
// Bug id: client-70.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const ROUND_COUNT = 5;
const CLIENT_COUNT = 20;
const PAUSE_MS = 1300;
const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE documents (revision, content)",
  "INSERT INTO documents VALUES ('initial', '')",
]);
const updateDocument = (client, revision) =>
  client.execute({
    sql: "UPDATE documents SET revision = ?, content = ?",
    args: [revision, "x".repeat(6000)],
  });
let overwriteCount = 0;
for (let round = 0; round < ROUND_COUNT; round++) {
  const clients = Array.from({ length: CLIENT_COUNT }, () =>
    requirePackage("@libsql/client").createClient({
      url: `${entryNode.url.replace("http", "ws")}/db/shop/`,
    }),
  );
  await Promise.all(clients.map((client) => updateDocument(client, "earlier")));
  process.kill(entryNode.pid, "SIGSTOP");
  await sleep(50);
  const writes = clients.flatMap((client) =>
    Array.from({ length: 10 }, () => updateDocument(client, "abandoned").catch(() => {})),
  );
  await sleep(IS_CONTROL ? 100 : PAUSE_MS);
  for (const client of clients) client.close();
  await Promise.all(writes);
  await runStatements(owner, "shop", ["UPDATE documents SET revision = 'later'"]);
  await sleep(IS_CONTROL ? PAUSE_MS : 100);
  process.kill(entryNode.pid, "SIGCONT");
  await sleep(1500);
  const [[[revision]]] = await runStatements(owner, "shop", ["SELECT revision FROM documents"]);
  if (revision !== "later") overwriteCount++;
}
reportVerdict(
  overwriteCount > 0,
  `an abandoned write replaced the later one in ${overwriteCount} of ${ROUND_COUNT} rounds`,
);
