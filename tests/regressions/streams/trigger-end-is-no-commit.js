// The END of a CREATE TRIGGER in a script is taken for a COMMIT. If the primary fails during that script, the
// answer is status 504, @tursodatabase/serverless drops its baton, and the next statement autocommits.
// CONTROL=1 has the same crash, with CREATE INDEX in place of CREATE TRIGGER.
// Bug id: client-42.
import fs from "node:fs";

import { createDatabase, runStatements, waitUntilServing } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  startCluster,
  waitUntil,
} from "../support/harness.js";

const {
  owner,
  others: [entryNode],
} = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
  "CREATE TABLE migrations (version)",
]);
const script = IS_CONTROL
  ? "CREATE INDEX orders_by_id ON orders (id);"
  : "CREATE TRIGGER check_order BEFORE INSERT ON orders BEGIN SELECT 1; END;";
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${entryNode.url}/db/shop/`,
});
// The workers keep running until the main thread has handled SIGSTOP.
const isOwnerStopped = () => fs.readFileSync(`/proc/${owner.pid}/stat`, "utf8").includes(") T ");
const outcome = await connection
  .transactionAsync(async (transaction) => {
    await transaction.exec("CREATE TABLE orders (id)");
    process.kill(owner.pid, "SIGSTOP");
    await waitUntil(isOwnerStopped, 60000, "the owner is stopped");
    setTimeout(() => process.kill(owner.pid, "SIGKILL"), 200);
    await Promise.all([
      transaction.exec(script),
      transaction.run("INSERT INTO migrations VALUES (1)"),
    ]);
  })()
  .then(
    () => "committed",
    (error) => `rejected (${error.message.slice(0, 60)})`,
  );
await waitUntilServing(entryNode, "shop");
const [[[rowCount]]] = await runStatements(entryNode, "shop", ["SELECT count(*) FROM migrations"]);
reportVerdict(
  rowCount !== "0",
  `the transaction was ${outcome}, and ${rowCount} of its rows committed`,
);
