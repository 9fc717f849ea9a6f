// If a cursor's first chunk ends at the start of a write that upgrades its transaction, Wakedb-Commit-Token
// names the snapshot before the upgrade, and the rows show a later commit. CONTROL=1 uses other result sizes.
// Bug id: client-110.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendRequest,
  startCluster,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE item(a)",
  "CREATE TABLE event(a)",
]);
const firstSize = IS_CONTROL ? 66000 : 65480;
const failedSizes = [];
for (let size = firstSize; size < firstSize + 60; size++) {
  const { baton } = await runPipeline(owner, "shop", ["BEGIN", "SELECT * FROM item"], {
    keepOpen: true,
  });
  const { token } = await runPipeline(owner, "shop", `INSERT INTO event VALUES (${size})`);
  const steps = [
    `SELECT printf('%.${size}c', 'x') a`,
    "INSERT INTO item VALUES (1) RETURNING (SELECT max(a) FROM event)",
  ].map((sql) => ({ stmt: { sql } }));
  const response = await sendRequest(`${owner.url}/db/shop/v3/cursor`, {
    body: { baton, batch: { steps } },
  });
  const lines = response.text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  if (lines.findLast(({ row }) => row).row[0].value !== `${size}`)
    throw new Error(`the write did not return event ${size}`);
  if (response.headers.get("wakedb-commit-token") < token) failedSizes.push(size);
  await runPipeline(owner, "shop", "ROLLBACK", { baton: lines[0].baton });
}
reportVerdict(failedSizes.length > 0, `sizes whose header precedes their rows: [${failedSizes}]`);
