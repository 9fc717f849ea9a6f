// With `@tursodatabase/serverless`, batch() inside an aborted transaction commits, and so do the
// statements after it.
// Bug id: client-24.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "shop", [
  "CREATE TABLE tags (name UNIQUE ON CONFLICT ROLLBACK)",
  "INSERT INTO tags VALUES ('new')",
  "CREATE TABLE items (id)",
]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/shop/`,
});
let expectedIds = "1,2,3";
try {
  await connection.transaction(async () => {
    await connection.run("INSERT INTO items VALUES (1)");
    await connection
      .run(`INSERT ${IS_CONTROL ? "OR ABORT" : ""} INTO tags VALUES ('new')`)
      .catch(() => {});
    await connection.batch(["INSERT INTO items VALUES (2)"], "write");
    await connection.run("INSERT INTO items VALUES (3)");
  })();
} catch (error) {
  console.log(`transaction(): ${error.message}`);
  expectedIds = null;
}
const [[[ids]]] = await runStatements(owner, "shop", ["SELECT group_concat(id) FROM items"]);
reportVerdict(ids !== expectedIds, `the committed ids are ${ids}, expected ${expectedIds}`);
