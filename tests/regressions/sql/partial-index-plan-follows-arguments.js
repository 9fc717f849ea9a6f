// A cached statement keeps a plan that uses a partial index after its arguments have left the index's condition.
// CONTROL=1 creates the same indexes without a WHERE clause.
// Bug id: pool-01.
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";
import { createDatabase } from "../support/sql_requests.js";

const { createClient } = requirePackage("@libsql/client");
const [node] = (await startCluster()).nodes;
const formatCondition = (condition) => (IS_CONTROL ? "" : `WHERE ${condition}`);

async function openDatabase(name, schema) {
  await createDatabase(node, name);
  const client = createClient({ url: `${node.url}/db/${name}/` });
  await client.executeMultiple(schema);
  return client;
}
const selectIds = async (client, sql, args = []) =>
  (await client.execute({ sql, args })).rows.map((row) => row.id).join();

// Scenario 1: the index has two terms. The schema never changes.
const orders = await openDatabase(
  "orders",
  `
  CREATE TABLE orders(id INTEGER PRIMARY KEY, customer, archived, status);
  CREATE INDEX open_orders ON orders(customer) ${formatCondition("archived = 0 AND status = 'open'")};
  INSERT INTO orders VALUES (1, 7, 0, 'open'), (2, 7, 0, 'paid')`,
);
const SELECT_ORDERS = "SELECT id FROM orders WHERE customer = ? AND archived = ? AND status = ?";
const openIds = await selectIds(orders, SELECT_ORDERS, [7, false, "open"]);
if (openIds !== "1") throw new Error(`expected order 1, got "${openIds}"`);
const paidIds = await selectIds(orders, SELECT_ORDERS, [7, false, "paid"]);

// Scenario 2: an index with one term is created after the statement first ran.
const jobs = await openDatabase(
  "jobs",
  `
  CREATE TABLE jobs(id INTEGER PRIMARY KEY, queue, state);
  INSERT INTO jobs VALUES (1, 'mail', 'waiting'), (2, 'mail', 'running')`,
);
const CANCEL_JOBS = "UPDATE jobs SET queue = 'cancelled' WHERE queue = ? AND state = ?";
await jobs.execute({ sql: CANCEL_JOBS, args: ["video", "waiting"] });
await jobs.execute(
  `CREATE INDEX waiting_jobs ON jobs(queue) ${formatCondition("state = 'waiting'")}`,
);
await jobs.execute({ sql: CANCEL_JOBS, args: ["mail", "waiting"] });
const { rowsAffected } = await jobs.execute({ sql: CANCEL_JOBS, args: ["mail", "running"] });

// Scenario 3: the rows that the plan misses make a DELETE remove too much.
const files = await openDatabase(
  "files",
  `
  CREATE TABLE files(id INTEGER PRIMARY KEY, kind);
  CREATE TABLE links(file, active, kind);
  CREATE INDEX active_images ON links(file) ${formatCondition("active = 1 AND kind = 'image'")};
  INSERT INTO files VALUES (1, 'image'), (2, 'video'), (3, 'video');
  INSERT INTO links VALUES (1, 1, 'image'), (2, 1, 'video'), (3, 1, 'video')`,
);
const DELETE_UNLINKED =
  "DELETE FROM files WHERE kind = ? AND NOT EXISTS (SELECT 1 FROM links WHERE file = files.id AND active = ? AND links.kind = ?)";
await files.execute("INSERT INTO files VALUES (4, 'image')");
for (const kind of ["image", "video"])
  await files.execute({ sql: DELETE_UNLINKED, args: [kind, true, kind] });
const fileIds = await selectIds(files, "SELECT id FROM files ORDER BY id");

reportVerdict(
  paidIds !== "2" || rowsAffected !== 1 || fileIds !== "1,2,3",
  `paid orders: "${paidIds}" (expected "2"); updated jobs: ${rowsAffected} (expected 1); linked files left: "${fileIds}" (expected "1,2,3")`,
);
