import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { build } from "esbuild";

import { createDatabase, getDatabaseUrl } from "./support/api.js";
import { startClusterWithTokens } from "./support/cluster.js";
import { REPOSITORY_ROOT } from "./support/processes.js";

const CHROMIUM_ARGV = [
  process.env.CHROMIUM ?? "chromium",
  ...`--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
    --disable-component-update --disable-sync`.split(/\s+/),
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
  ...(process.getuid() === 0 ? ["--no-sandbox"] : []),
];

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

async function bundlePageScript(config) {
  const contents = `import { createClient } from "@libsql/client/web";
    import { connect } from "@tursodatabase/serverless";
    const results = await (${runRequests})({ createClient, connect }, ${JSON.stringify(config)});
    await fetch("/", { method: "POST", body: JSON.stringify(results) });`;
  const stdin = { contents, resolveDir: REPOSITORY_ROOT };
  return (await build({ stdin, bundle: true, format: "esm", write: false })).outputFiles[0].text;
}

async function startPageServer(context) {
  const server = http.createServer().listen(0, "127.0.0.1");
  context.after(() => server.close().closeAllConnections());
  await once(server, "listening");
  return { server, origin: `http://127.0.0.1:${server.address().port}` };
}

/** Opens the page in Chromium, and returns the JSON that its `script` posts. */
async function runPage(environment, { server, origin }, script) {
  const posted = new Promise((resolve) =>
    server.on("request", async (request, response) => {
      if (request.method === "POST") resolve(await json(request));
      const isScript = request.url === "/page.js";
      response.setHeader("Content-Type", isScript ? "text/javascript" : "text/html");
      response.end(isScript ? script : '<script type="module" src="/page.js"></script>');
    }),
  );
  const profileFlag = `--user-data-dir=chromium-${server.address().port}`;
  const { child, exited } = environment.startProcess([...CHROMIUM_ARGV, profileFlag, origin]);
  const results = await Promise.race([posted, exited.then(() => assert.fail("Chromium exited"))]);
  child.kill();
  await exited;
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
  const script = await bundlePageScript({ url: getDatabaseUrl(nodes[0], "shop"), authToken });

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
