// After a broken connection, a serverless connection sends its bounded read without its baton or a token, so a
// replica that lacks its write may answer. CONTROL=1 omits the broken connection.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", "CREATE TABLE item(a)");
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/shop`,
  requestHeaders: { "Wakedb-Max-Staleness-Ms": "5000" },
});
await connection.run("INSERT INTO item VALUES (1)");
const originalFetch = globalThis.fetch;
if (!IS_CONTROL) globalThis.fetch = () => Promise.reject(new TypeError("fetch failed"));
await Promise.allSettled([connection.get("SELECT 1")]);
globalThis.fetch = originalFetch;
// The new stream's rowid shows that the checkpoint, which also holds the token, is lost.
const { id } = await connection.get("SELECT last_insert_rowid() AS id");
reportVerdict(id !== 1, id === 1 ? "the stream continued" : "the connection has a new stream");
