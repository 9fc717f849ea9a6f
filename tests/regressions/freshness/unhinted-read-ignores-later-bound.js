// An unhinted read gets the bound of a later read that follows the transaction's write, so a valid batch
// gets 400 and is rolled back. CONTROL=1 omits the unhinted read.
// Bug id: client-91.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE item(a)",
  "CREATE TABLE event(a)",
]);
const client = requirePackage("@libsql/client").createClient({ url: `${owner.url}/db/shop/` });
const transaction = await client.transaction("deferred");
await transaction.execute("SELECT * FROM item");
await runStatements(owner, "shop", "INSERT INTO event VALUES (1)");
await sleep(300);
const outcome = await transaction
  .batch([
    ...(IS_CONTROL ? [] : ["SELECT * FROM item"]),
    "INSERT INTO item VALUES (1)",
    "/*+ max_staleness_ms=100 */ SELECT count(*) FROM event",
  ])
  .then((results) => results.at(-1).rows[0][0], String);
reportVerdict(outcome !== 1, `result: ${outcome}`);
