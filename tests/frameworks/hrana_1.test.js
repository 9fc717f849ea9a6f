import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase, getDatabaseUrl } from "../e2e/support/api.js";
import { startClusterWithTokens } from "../e2e/support/cluster.js";
import { createHrana1Client } from "./support/hrana_1.js";

test("a client of Hrana 1 runs statements and atomic batches over HTTP", async (context) => {
  const { nodes, createToken } = await startClusterWithTokens(context);
  const authToken = createToken("--all-databases", "--admin");
  await createDatabase({ ...nodes[0], authToken }, "shop");
  const url = getDatabaseUrl(nodes[1], "shop");
  const client = createHrana1Client({ url, authToken });
  const values = [1, 2.5, "é", new Uint8Array([0, 255]).buffer, null];
  const insertion = { sql: "INSERT INTO items VALUES (?, ?, ?, ?, ?)", args: values };

  const results = await client.batch(["CREATE TABLE items (id UNIQUE, a, b, c, d)", insertion]);
  assert.equal(results[1].rowsAffected, 1);
  await assert.rejects(client.execute(insertion), { code: "SQLITE_CONSTRAINT" });
  await assert.rejects(client.batch(["INSERT INTO items (id) VALUES (2)", insertion]), {
    code: "SQLITE_CONSTRAINT",
  });
  const { rows } = await client.execute({
    sql: "SELECT * FROM items WHERE id >= :id",
    args: { id: 1 },
  });
  assert.deepEqual(
    rows.map((row) => Array.from(row)),
    [values],
  );
  await assert.rejects(createHrana1Client({ url, authToken: "wrong" }).execute("SELECT 1"), {
    code: "UNAUTHENTICATED",
  });
});
