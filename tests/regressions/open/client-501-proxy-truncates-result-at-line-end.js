// A proxy ends a cursor's response exactly at a line end, and hides that it is truncated. @tursodatabase/serverless
// returns a part of the rows. CONTROL=1 uses @wakedb/serverless.
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { startRewritingProxy } from "../support/rewriting_proxy.js";

const { connect } = await import(IS_CONTROL ? "@wakedb/serverless" : "@tursodatabase/serverless");
const { owner } = await createDatabase(await startCluster(), "app", "SELECT 1");
const proxy = await startRewritingProxy(owner);
proxy.rewriteResponse = (body) => `${body.split("\n", 3).join("\n")}\n`;
const rows = await connect({ url: `${proxy.url}/db/app/` })
  .all("SELECT value FROM generate_series(1, 3)")
  .catch(() => undefined);
reportVerdict(rows !== undefined, rows ? `all() returned ${rows.length} of 3 rows` : "all() threw");
