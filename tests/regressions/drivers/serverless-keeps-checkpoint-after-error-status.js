// With bounds only in comments, a serverless connection continues after an error without its baton or a token,
// so a replica that lacks its write may answer. CONTROL=1 sends the bound as a header.
// Bug id: client-113.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", "CREATE TABLE item(a)");
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/shop`,
  requestHeaders: IS_CONTROL ? { "Wakedb-Max-Staleness-Ms": "5000" } : {},
});
await connection.run("INSERT INTO item VALUES (1)");
// The new stream's rowid shows that the checkpoint, which also holds the token, is lost.
await Promise.allSettled([connection.batch(["/*+ max_staleness_ms=5s */ SELECT 1"])]);
const { id } = await connection.get("SELECT last_insert_rowid() AS id");
reportVerdict(id !== 1, id === 1 ? "the stream continued" : "the connection has a new stream");
