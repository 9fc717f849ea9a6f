// An export has none of the bytes that deleted rows leave in pages, and a raw export has them.
// CONTROL=1 runs VACUUM first.
// Bug id: known-32.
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
async function countCopies(query) {
  const { status, text } = await sendAdmin(node, "GET", `/databases/shop/export${query}`);
  if (status !== 200) throw new Error(`export: ${status} ${text}`);
  return text.split(MARKER).length - 1;
}
const copyCount = await countCopies("");
if (copyCount > 0) reportVerdict(true, `copies in the export: ${copyCount}`);
const rawCopyCount = await countCopies("?raw=true");
reportVerdict(rawCopyCount === 0 && !IS_CONTROL, `copies in the raw export: ${rawCopyCount}`);
