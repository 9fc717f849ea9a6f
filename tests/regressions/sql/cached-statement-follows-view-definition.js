// A cached SELECT on a view without a table keeps returning the rows of the view's earlier definition.
// CONTROL=1 appends a different comment to each SELECT, so that no cached statement is used.
// Bug id: sql-01.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, describeResult, runWithoutErrors } from "../support/sql_requests.js";

const [node] = (await startCluster()).nodes;
await createDatabase(node, "shop");
let readCount = 0;
const readPrices = (options) =>
  describeResult(
    node,
    "shop",
    `SELECT * FROM prices${IS_CONTROL ? ` /* ${readCount++} */` : ""}`,
    options,
  );
const defineView = (price) =>
  `CREATE VIEW prices AS SELECT column1 AS plan, column2 AS price FROM (VALUES ('free', 0), ('pro', ${price}))`;

await runWithoutErrors(node, "shop", defineView(10));
if ((await readPrices()) !== '[["free","0"],["pro","10"]]')
  throw new Error("the first read has unexpected rows");

const replaced = await runWithoutErrors(node, "shop", [
  "BEGIN",
  "DROP VIEW prices",
  defineView(25),
  "COMMIT",
]);
const afterReplacement = await readPrices({ headers: { "wakedb-min-token": replaced.token } });
await runWithoutErrors(node, "shop", "DROP VIEW prices");
const afterDrop = await readPrices();

reportVerdict(
  afterReplacement !== '[["free","0"],["pro","25"]]' || !afterDrop.includes("no such table"),
  `after the price became 25: ${afterReplacement}; after DROP VIEW: ${afterDrop}`,
);
