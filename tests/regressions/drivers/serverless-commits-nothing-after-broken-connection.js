// A request of a `@tursodatabase/serverless` transaction reaches no node. The driver drops its baton,
// so the statement that is queued behind it autocommits.
// Bug id: driver-02.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { startRequestDropper } from "../support/request_dropper.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (name)"]);
const proxy = await startRequestDropper(owner, IS_CONTROL ? undefined : "second");
const openConnection = () =>
  requirePackage("@tursodatabase/serverless").connect({ url: `${proxy.url}/db/app/` });
const insertItems = openConnection().transactionAsync((transaction) =>
  Promise.all(
    ["first", "second", "third"].map((name) =>
      transaction.run("INSERT INTO items VALUES (?)", name),
    ),
  ),
);
const expectedNames = await insertItems().then(
  () => "first,second,third",
  () => null,
);
const [[[names]]] = await runStatements(owner, "app", ["SELECT group_concat(name) FROM items"]);
reportVerdict(names !== expectedNames, `the items are ${names}, expected ${expectedNames}`);
