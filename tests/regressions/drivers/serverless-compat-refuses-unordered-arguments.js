// execute() of @tursodatabase/serverless/compat sends named arguments by position, in the order of the object's keys.
// The node must refuse that without ending a transaction, and accept every call whose meaning is certain.
// CONTROL=1 omits the refused calls.
// Bug id: client-141.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE items (id, quantity)",
]);
const options = { url: `${owner.url}/db/shop/` };
const compat = requirePackage("@tursodatabase/serverless/compat").createClient(options);
const connection = requirePackage("@tursodatabase/serverless").connect(options);
const libsqlClient = requirePackage("@libsql/client").createClient(options);
const formatInsert = (values) => `INSERT INTO items VALUES (${values})`;
const sql = formatInsert(":id, :quantity");
const failures = [];
async function requireRefusal(executor, statement) {
  if (IS_CONTROL) return;
  const message = await executor.execute(statement).then(
    () => "accepted",
    (error) => error.message,
  );
  if (!message.includes("Use ? parameters")) failures.push(`${statement.sql}: ${message}`);
}

await requireRefusal(compat, { sql, args: { quantity: 10, id: 1 } });
await requireRefusal(compat, { sql: "SELECT @a - $b", args: { b: 1, a: 2 } });
const transaction = await compat.transaction("write");
await transaction.execute({ sql: formatInsert("?, ?"), args: [1, 10] });
await requireRefusal(transaction, { sql, args: { quantity: 10, id: 1 } });
await transaction.commit();

await compat.execute({ sql: formatInsert("?2, ?1"), args: [20, 2] });
await compat.execute({ sql: formatInsert("$1, $2"), args: [3, 30] });
await compat.execute({ sql: formatInsert(":id, :id * 10"), args: { id: 4 } });
await compat.execute({ sql: formatInsert(":id, :tens * 10"), args: { tens: 5, id: 5 } });
await compat.execute({ sql: formatInsert(":id, ?"), args: [6, 60] });
await compat.batch([{ sql, args: { quantity: 70, id: 7 } }]);
await connection.run(sql, { quantity: 80, id: 8 });
await libsqlClient.execute({ sql, args: [9, 90] });
const [rows] = await runStatements(owner, "shop", "SELECT * FROM items");
if (rows.length !== 9 || rows.some(([id, quantity]) => Number(quantity) !== id * 10))
  failures.push(`the rows are ${rows.join(";")}`);
reportVerdict(failures.length > 0, failures.join("; ") || "no argument was swapped");
