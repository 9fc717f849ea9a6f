// The bytes of a deleted row stay in its pages, and thus in an export. CONTROL=1 runs VACUUM first.
import { IS_CONTROL, reportVerdict, sendAdmin, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const MARKER = "deleted-secret";
const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
await runWithoutErrors(node, "shop", [
  "CREATE TABLE item(value)",
  `INSERT INTO item VALUES ('${MARKER.repeat(2000)}')`,
  "DELETE FROM item",
  ...(IS_CONTROL ? ["VACUUM"] : []),
]);
const { status, text } = await sendAdmin(node, "GET", "/databases/shop/export");
if (status !== 200) throw new Error(`export: ${status} ${text}`);
reportVerdict(text.includes(MARKER), `copies in the export: ${text.split(MARKER).length - 1}`);
