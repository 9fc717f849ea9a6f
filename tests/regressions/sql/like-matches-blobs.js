// Runs LIKE and GLOB on BLOB values in a local libSQL file and in its import. CONTROL=1 stores the same bytes as TEXT.
// Bug id: user-03.
import path from "node:path";
import fs from "node:fs";
import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const { createClient } = requirePackage("@libsql/client");
const [node] = (await startCluster()).nodes;

const filePath = path.join(createTemporaryDirectory(), "events.db");
const localClient = createClient({ url: `file:${filePath}` });
await localClient.execute("CREATE TABLE event (id INTEGER PRIMARY KEY, payload)");
for (const text of ['{"kind":"invoice"}', '{"kind":"ping"}', '{"kind":"invoice","paid":true}']) {
  await localClient.execute({
    sql: "INSERT INTO event (payload) VALUES (?)",
    args: [IS_CONTROL ? text : Buffer.from(text)],
  });
}
const imported = await sendAdmin(
  node,
  "POST",
  "/databases/events/import",
  fs.readFileSync(filePath),
);
if (imported.status !== 201)
  throw new Error(`import got status ${imported.status}: ${imported.text}`);

async function runQueries(client) {
  const countRows = async (condition) =>
    (await client.execute(`SELECT count(*) FROM event WHERE ${condition}`)).rows[0][0];
  const likeCount = await countRows("payload LIKE '%invoice%'");
  const globCount = await countRows("payload GLOB '*invoice*'");
  await client.execute("DELETE FROM event WHERE payload NOT LIKE '%invoice%'");
  return JSON.stringify({ likeCount, globCount, rowCountAfterDelete: await countRows("true") });
}

const expected = await runQueries(localClient);
const actual = await runQueries(createClient({ url: `${node.url}/db/events/` }));
reportVerdict(actual !== expected, `libSQL file ${expected}, wakedb ${actual}`);
