// A migration rebuilds two tables, so the second gets the freed root page of the first. An open concurrent transaction then commits
// its reserved rowid of the first table in the second, which has used that AUTOINCREMENT id. CONTROL=1 omits the migration.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, makeSequence, requireSql, Stream } from "../support/txn_streams.js";

const [node] = (await startCluster({ nodeFlags: ["--idle-transaction-timeout=1m"] })).nodes;
const COLUMNS = "id INTEGER PRIMARY KEY AUTOINCREMENT, body";
const CREATE_TRIGGER =
  "CREATE TRIGGER publish AFTER INSERT ON orders BEGIN INSERT INTO outbox (body) VALUES (new.body); END";
const makeRebuild = (table) => `CREATE TABLE new_${table} (${COLUMNS} NOT NULL);
  INSERT INTO new_${table} (id, body) SELECT id, body FROM ${table};
  DROP TABLE ${table}; ALTER TABLE new_${table} RENAME TO ${table};`;
await createDatabase(node, "shop");
await requireSql(
  node,
  "shop",
  makeSequence(`CREATE TABLE orders (${COLUMNS}); CREATE TABLE outbox (${COLUMNS});
  ${CREATE_TRIGGER}; INSERT INTO outbox (body) SELECT 'old' FROM generate_series(1, 100); DELETE FROM outbox WHERE id < 100`),
);

const stream = new Stream(node, "shop");
await stream.requireRequests(["BEGIN CONCURRENT", "INSERT INTO orders (body) VALUES ('new')"]);
if (!IS_CONTROL)
  await requireSql(
    node,
    "shop",
    makeSequence(
      `BEGIN; ${makeRebuild("orders")} ${makeRebuild("outbox")} ${CREATE_TRIGGER}; COMMIT`,
    ),
  );
const commit = await stream.sendRequests("COMMIT");
const ids = (await requireSql(node, "shop", "SELECT id FROM outbox WHERE body = 'new'"))[0].flat();
reportVerdict(
  ids.some((id) => id <= 100),
  `after the ids 1 to 100, outbox has committed [${ids}]; COMMIT error: ${commit.errors[0]?.code}`,
);
