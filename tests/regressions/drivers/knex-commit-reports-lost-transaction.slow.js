// `await transaction.commit()` of @wakedb/knex must reject if wakedb refuses the COMMIT of a lost transaction.
// CONTROL=1 omits each trigger.
// Bug id: client-75.
import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import * as harness from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const TRIGGERS = {
  "idle for 7 s": () => harness.sleep(7000),
  "crash of the primary": (owner) => process.kill(owner.pid, "SIGKILL") && harness.sleep(200),
};
const failures = [];
async function runScenario(scheme, name, runTrigger) {
  const cluster = await harness.startCluster({ nodesPerRegion: 2 });
  const {
    owner,
    others: [entryNode],
  } = await createDatabase(cluster, "shop", "CREATE TABLE orders(id)");
  const url = `${entryNode.url.replace("http", scheme)}/db/shop/`;
  const transaction = await createKnex(url).transaction();
  await transaction("orders").insert({ id: 1 });
  if (!harness.IS_CONTROL) await runTrigger(owner);
  await waitUntilServing(entryNode, "shop");
  const isAcknowledged = await transaction.commit().then(
    () => true,
    () => false,
  );
  const [rows] = await runStatements(entryNode, "shop", "SELECT * FROM orders");
  if (isAcknowledged && rows.length === 0) failures.push(`${scheme}, ${name}`);
}
await Promise.all(
  ["http", "ws"].flatMap((scheme) =>
    Object.entries(TRIGGERS).map((entry) => runScenario(scheme, ...entry)),
  ),
);
harness.reportVerdict(
  failures.length > 0,
  `commit() resolved, and the row is missing: ${failures.join("; ") || "never"}`,
);
