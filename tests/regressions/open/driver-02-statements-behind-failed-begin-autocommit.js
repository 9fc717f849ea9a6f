// The BEGIN of @tursodatabase/serverless reaches no node, and a statement that is queued behind it autocommits.
// CONTROL=1 uses @wakedb/serverless.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { startRewritingProxy } from "../support/rewriting_proxy.js";

const { connect } = await import(IS_CONTROL ? "@wakedb/serverless" : "@tursodatabase/serverless");
const { owner } = await createDatabase(await startCluster(), "app", "CREATE TABLE items (name)");
const proxy = await startRewritingProxy(owner);
proxy.dropsRequest = (body) => body.includes("BEGIN");
const connection = connect({ url: `${proxy.url}/db/app/` });
await Promise.allSettled(
  ["BEGIN", "INSERT INTO items VALUES (1)", "ROLLBACK"].map((sql) => connection.exec(sql)),
);
const [rows] = await runStatements(owner, "app", "SELECT * FROM items");
reportVerdict(rows.length > 0, `${rows.length} rows of the transaction are committed`);
