import assert from "node:assert/strict";
import { test } from "node:test";

import { createClient } from "@libsql/client";

import { createDatabase, getDatabaseUrl, openClient, selectValue } from "./support/api.js";
import { startCluster } from "./support/cluster.js";

test("interim responses restart the headers timeout of fetch()", async (context) => {
  const flags = [
    "--http-progress-interval=100ms",
    "--idle-transaction-timeout=1m",
    "--request-timeout=1m",
  ];
  const [node] = (await startCluster(context, "--regions=us", "--", ...flags)).nodes;
  await createDatabase(node, "shop");
  const client = openClient(context, node, "shop");
  const lockHolder = await client.transaction("write");
  await lockHolder.execute("CREATE TABLE items (id)");

  // Node does not export the Agent of its fetch(), whose default timeout is 300 s.
  const Agent = globalThis[Symbol.for("undici.globalDispatcher.1")].constructor;
  const dispatcher = new Agent({ headersTimeout: 3000 });
  context.after(() => dispatcher.destroy());
  const waitingClient = createClient({
    url: getDatabaseUrl(node, "shop"),
    fetch: (request) => fetch(request, { dispatcher }),
  });
  const committed = new Promise((resolve) => setTimeout(() => resolve(lockHolder.commit()), 5500));
  await Promise.all([waitingClient.migrate(["INSERT INTO items VALUES (1)"]), committed]);
  assert.equal(await selectValue(client, "SELECT count(*) FROM items"), 1);
});
