import assert from "node:assert/strict";
import { on, once } from "node:events";
import { test } from "node:test";

import { createClient } from "@libsql/client";
import { connect } from "@wakedb/serverless";
import WebSocket from "ws";

import { createDatabase, getDatabaseUrl, openClient, selectValue } from "./support/api.js";
import { startClusterWithTokens } from "./support/cluster.js";
import { waitUntil } from "./support/processes.js";

const BOUND_SEGMENTS = "max-staleness-ms/60000/";
const SELECT_COUNT = "SELECT count(*) AS count FROM items";
const INSERT_ITEM = "INSERT INTO items DEFAULT VALUES";
const READ_REQUEST = { type: "execute", stmt: { sql: SELECT_COUNT } };

const getRole = (servedBy) => servedBy.split("role=")[1];

async function sendPipeline(url, token, body, headers = {}) {
  const response = await fetch(`${url}pipeline`, {
    method: "POST",
    headers: { Authorization: `Bearer ${token}`, ...headers },
    body: JSON.stringify(body),
  });
  return { role: getRole(response.headers.get("Wakedb-Served-By")), ...(await response.json()) };
}

async function readOverHttp(url, token, headers) {
  const requests = [READ_REQUEST, { type: "close" }];
  return (await sendPipeline(`${url}v2/`, token, { requests }, headers)).role;
}

async function readOverWebSocket(url, jwt, headers) {
  const socket = new WebSocket(url.replace("http", "ws"), "hrana3", { headers });
  await once(socket, "open");
  socket.send(JSON.stringify({ type: "hello", jwt }));
  for (const [index, request] of [{ type: "open_stream" }, READ_REQUEST].entries()) {
    socket.send(
      JSON.stringify({ type: "request", request_id: index, request: { ...request, stream_id: 1 } }),
    );
  }
  for await (const [text] of on(socket, "message")) {
    const message = JSON.parse(text);
    if (message.request_id !== 1) continue;
    socket.close();
    return getRole(message.served_by);
  }
}

test("a default staleness bound applies only to the reads that chose it", async (context) => {
  const { nodes, createToken } = await startClusterWithTokens(
    context,
    ["us", "eu", "eu"],
    ["--simulated-rtt-ms=us=40"],
  );
  const [primaryNode, ...remoteNodes] = nodes;
  const plainToken = createToken("--all-databases", "--admin");
  const boundedToken = createToken("--all-databases", "--max-staleness-ms=60000");
  const strictToken = createToken("--all-databases", "--max-staleness-ms=0");
  primaryNode.authToken = plainToken;
  await createDatabase(primaryNode, "shop", { transaction_mode: "concurrent" });
  const writer = openClient(context, primaryNode, "shop");
  await writer.execute("CREATE TABLE items (id INTEGER PRIMARY KEY)");
  const [url, otherUrl] = remoteNodes.map((node) => getDatabaseUrl(node, "shop"));
  const boundedUrl = url + BOUND_SEGMENTS;
  const waitForReplica = (readRole) =>
    waitUntil("a replica answers", async () => (await readRole()) === "replica");
  const insertItem = async () => Number((await writer.execute(INSERT_ITEM)).lastInsertRowid);

  for (const readRole of [readOverHttp, readOverWebSocket]) {
    await context.test(readRole.name, async () => {
      await waitForReplica(() => readRole(boundedUrl, plainToken));
      await waitForReplica(() => readRole(url, boundedToken));
      await waitForReplica(() => readRole(url, strictToken, { "Wakedb-Max-Staleness-Ms": 60000 }));
      for (const args of [
        [url, plainToken],
        [boundedUrl, strictToken],
        [`${url}max-staleness-ms/0/`, boundedToken],
        [boundedUrl, boundedToken, { "Wakedb-Max-Staleness-Ms": 0 }],
      ]) {
        assert.equal(await readRole(...args), "primary");
      }
    });
  }

  await context.test("a stream does not retain it, also through another node", async () => {
    // Stored SQL keeps the stream on its node.
    let { baton } = await sendPipeline(`${boundedUrl}v3/`, boundedToken, {
      requests: [{ type: "store_sql", sql_id: 1, sql: "SELECT 1" }, READ_REQUEST],
    });
    const readOnStream = async (baseUrl, token) => {
      const body = { baton, requests: [READ_REQUEST] };
      const response = await sendPipeline(`${baseUrl}v3/`, token, body);
      baton = response.baton;
      return response.role;
    };
    for (const baseUrl of [url, otherUrl]) {
      await waitForReplica(() => readOnStream(baseUrl + BOUND_SEGMENTS, plainToken));
      assert.equal(await readOnStream(baseUrl, plainToken), "primary");
      await waitForReplica(() => readOnStream(baseUrl, boundedToken));
      assert.equal(await readOnStream(baseUrl, plainToken), "primary");
    }
  });

  for (const scheme of ["http", "ws"]) {
    await context.test(`an interactive transaction over ${scheme} ignores it`, async () => {
      const client = createClient({
        url: boundedUrl.replace("http", scheme),
        authToken: boundedToken,
      });
      context.after(() => client.close());
      for (let index = 0; index < 5; index++) {
        const expectedCount = await insertItem();
        const transaction = await client.transaction("write");
        assert.equal(await selectValue(transaction, SELECT_COUNT), expectedCount);
        await transaction.rollback();
      }
    });
  }

  await context.test("a driver that follows base_url keeps it, and its own writes", async () => {
    const connection = connect({ url: boundedUrl, authToken: plainToken });
    const staleCounts = [];
    const spy = context.mock.method(globalThis, "fetch");
    await waitForReplica(async () => {
      const { lastInsertRowid } = await (await connection.prepare(INSERT_ITEM)).run();
      const { count } = await (await connection.prepare(SELECT_COUNT)).get();
      // An exception would only repeat the check.
      if (count !== Number(lastInsertRowid)) staleCounts.push(count);
      const response = await spy.mock.calls.at(-1).result;
      return response.url.includes("/stream/") && getRole(response.headers.get("Wakedb-Served-By"));
    });
    assert.deepEqual(staleCounts, []);
    await connection.close();
  });
});

test("below format level 4, HTTP requests ignore a default bound", async (context) => {
  const { nodes, createToken } = await startClusterWithTokens(context, undefined, [
    "--max-format-level=3",
  ]);
  const authToken = createToken("--all-databases", "--admin", "--max-staleness-ms=60000");
  await createDatabase({ ...nodes[0], authToken }, "shop");
  await openClient(context, { ...nodes[0], authToken }, "shop").execute("CREATE TABLE items (id)");
  const url = getDatabaseUrl(nodes[1], "shop");
  const headers = { "Wakedb-Max-Staleness-Ms": 60000 };
  await waitUntil(
    "a replica answers",
    async () => (await readOverHttp(url, authToken, headers)) === "replica",
  );
  assert.equal(await readOverHttp(url + BOUND_SEGMENTS, authToken), "primary");
});
