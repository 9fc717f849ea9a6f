import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase, getDatabaseUrl } from "./support/api.js";
import { bundlePageScript, runPage, startPageServer } from "./support/browser.js";
import { startClusterWithTokens } from "./support/cluster.js";

// Runs in the page. Returns the result or the error code of each request.
async function runRequests({ createClient, connect }, { url, authToken }) {
  const selectAnswer = async (config) =>
    (await createClient({ url, authToken, ...config }).execute("SELECT 42")).rows[0][0];
  const requests = {
    http: () => selectAnswer(),
    websocket: () => selectAnswer({ url: url.replace("http", "ws") }),
    wrongToken: () => selectAnswer({ authToken: "wrong" }),
    unknownDatabase: () => selectAnswer({ url: url.replace("shop", "missing") }),
    async transaction() {
      const transaction = await createClient({ url, authToken }).transaction("write");
      await transaction.execute("CREATE TABLE items AS SELECT 7");
      await transaction.commit();
      return "committed";
    },
    async cursor() {
      const connection = connect({ url, authToken });
      return (await (await connection.prepare("SELECT 42 AS answer")).get()).answer;
    },
    async headers() {
      const response = await fetch(`${url}v1/execute`, {
        method: "POST",
        headers: { Authorization: `Bearer ${authToken}`, "Wakedb-Max-Staleness-Ms": "0" },
        body: JSON.stringify({ stmt: { sql: "SELECT 1" } }),
      });
      return response.headers.has("Wakedb-Commit-Token");
    },
  };
  const results = {};
  for (const [name, sendRequest] of Object.entries(requests))
    results[name] = await sendRequest().catch((error) => error.code ?? error.name);
  return results;
}

test("Chromium uses HTTP only from an allowed origin", { timeout: 300_000 }, async (context) => {
  const [allowedPage, otherPage] = [await startPageServer(context), await startPageServer(context)];
  const { environment, nodes, createToken } = await startClusterWithTokens(
    context,
    ["us"],
    [`--cors-allowed-origins=${allowedPage.origin}`],
  );
  const authToken = createToken("--all-databases", "--admin");
  await createDatabase({ ...nodes[0], authToken }, "shop");
  const script = await bundlePageScript(runRequests, {
    url: getDatabaseUrl(nodes[0], "shop"),
    authToken,
  });

  const { websocket, ...refused } = await runPage(environment, otherPage, script);
  assert.equal(websocket, 42);
  assert.deepEqual(new Set(Object.values(refused)), new Set(["TypeError"]));
  assert.deepEqual(await runPage(environment, allowedPage, script), {
    http: 42,
    websocket: 42,
    wrongToken: "UNAUTHENTICATED",
    unknownDatabase: "NOT_FOUND",
    transaction: "committed",
    cursor: 42,
    headers: true,
  });
});
