import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { test } from "node:test";

import { createClient, OutcomeUnknownError } from "@wakedb/client";

const INSERT = "INSERT INTO items VALUES (1)";
const JSON_TYPE = { "Content-Type": "application/json" };
const formatToken = (lsn) => `${"a".repeat(32)}-${String(lsn).padStart(16, "0")}`;

function replyWithError(status, code, retryAfter) {
  const headers = { ...JSON_TYPE, ...(retryAfter && { "Retry-After": retryAfter }) };
  return (response) =>
    response.writeHead(status, headers).end(JSON.stringify({ code, message: "injected" }));
}

function replyWithSuccess(lsn = 1) {
  const result = { cols: [], rows: [], affected_row_count: 1 };
  const createResult = (batch) =>
    batch
      ? { step_results: batch.steps.map(() => result), step_errors: batch.steps.map(() => null) }
      : result;
  return (response, { requests }) => {
    const results = requests.map(({ type, batch }) => ({
      type: "ok",
      response: { type, result: createResult(batch) },
    }));
    response.writeHead(200, { ...JSON_TYPE, "Wakedb-Commit-Token": formatToken(lsn) });
    response.end(JSON.stringify({ results, baton: requests.at(-1).type === "close" ? null : "b" }));
  };
}

/** Starts a server that gives `replies` in order and then succeeds. */
async function startMockServer(context, replies, config) {
  const requests = [];
  const server = createServer(async (request, response) => {
    const body = await json(request);
    if (body.requests[0].type === "close") return replyWithSuccess()(response, body);
    requests.push({ headers: request.headers, body, timeMs: performance.now() });
    (replies[requests.length - 1] ?? replyWithSuccess())(response, body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    server.closeAllConnections();
  });
  const url = `http://127.0.0.1:${server.address().port}/db/test`;
  return { client: createClient({ url, ...config }), requests };
}

test("sends the current time with every request", async (context) => {
  const { client, requests } = await startMockServer(context, []);
  const startTime = Date.now();
  await client.execute(INSERT);
  await (await client.transaction()).execute(INSERT);
  assert.equal(requests.length, 2);
  for (const { headers } of requests) {
    const time = Number(headers["wakedb-request-time-ms"]);
    assert(time >= startTime && time <= Date.now(), `the request's time is ${time}`);
  }
});

test("repeats a refused request unchanged, no earlier than Retry-After", async (context) => {
  const { client, requests } = await startMockServer(context, [
    replyWithError(429, "OVERLOADED", "1"),
    replyWithError(503, "UNAVAILABLE", new Date(0).toUTCString()),
  ]);
  assert.equal((await client.execute(INSERT)).rowsAffected, 1);
  assert.equal(requests.length, 3);
  assert.deepEqual(requests[2].body, requests[0].body);
  // A lower bound, so load cannot fail it. Timers round to milliseconds.
  assert.ok(requests[1].timeMs - requests[0].timeMs >= 990);
});

test("clones no request or response, which garbage collection could invalidate", async (context) => {
  const clones = [Request, Response].map((type) => context.mock.method(type.prototype, "clone"));
  const { client } = await startMockServer(context, [replyWithError(503, "UNAVAILABLE", "0")]);
  await client.execute(INSERT);
  await (await client.transaction()).execute(INSERT);
  for (const clone of clones) assert.equal(clone.mock.callCount(), 0);
});

for (const [status, code, retryAfter] of [
  [429, "OVERLOADED", "3600"], // Beyond retryTimeoutMs.
  [400, "INVALID_ARGUMENT", "0"],
  [500, "CORRUPT"],
]) {
  test(`throws ${code} without a retry`, async (context) => {
    const reply = replyWithError(status, code, retryAfter);
    const { client, requests } = await startMockServer(context, [reply]);
    await assert.rejects(client.execute(INSERT), { name: "LibsqlError", code });
    assert.equal(requests.length, 1);
  });
}

for (const [description, reply] of Object.entries({
  "a 504": replyWithError(504, "OUTCOME_UNKNOWN", "0"),
  "a proxy's 500": (response) => response.writeHead(500).end(),
  "a proxy's 503": (response) => response.writeHead(503).end("upstream reset"),
  "a proxy's JSON 500": replyWithError(500),
  "a proxy's JSON 500 with its own code": replyWithError(500, "INTERNAL_SERVER_ERROR"),
  "a proxy's 503 with Retry-After": replyWithError(503, undefined, "0"),
  "a closed connection": (response) => response.destroy(),
  "a truncated body": (response) => response.write("{", () => response.destroy()),
})) {
  test(`${description} is an unknown outcome and is not retried`, async (context) => {
    const { client, requests } = await startMockServer(context, [reply, reply]);
    await assert.rejects(client.execute(INSERT), OutcomeUnknownError);
    await assert.rejects(client.batch([INSERT], "write"), OutcomeUnknownError);
    assert.equal(requests.length, 2);
  });
}

test("does not retry inside a transaction", async (context) => {
  const replies = [replyWithSuccess(), replyWithError(503, "UNAVAILABLE", "0")];
  const { client, requests } = await startMockServer(context, replies);
  const transaction = await client.transaction();
  await transaction.execute(INSERT);
  await assert.rejects(transaction.execute(INSERT), { code: "UNAVAILABLE" });
  await assert.rejects(transaction.commit(), { code: "TRANSACTION_CLOSED" });
  assert.equal(requests.length, 2);
});

test("a lost response to COMMIT is an unknown outcome", async (context) => {
  const replies = [replyWithSuccess(), (response) => response.destroy()];
  const { client } = await startMockServer(context, replies);
  const transaction = await client.transaction();
  await transaction.execute(INSERT);
  await assert.rejects(transaction.commit(), OutcomeUnknownError);
});

test("close() ends retries", async (context) => {
  const { client, requests } = await startMockServer(context, [
    (response) => {
      client.close();
      replyWithError(503, "UNAVAILABLE", "0")(response);
    },
  ]);
  await assert.rejects(client.execute(INSERT), { code: "CLIENT_CLOSED" });
  assert.equal(requests.length, 1);
});

test("sends the highest token and each query's freshness", async (context) => {
  const { client, requests } = await startMockServer(context, [5, 3, 7].map(replyWithSuccess));
  await client.withFreshness({ maxStalenessMs: 500 }).execute("SELECT 1");
  await client.withFreshness("session").execute("SELECT 2");
  await client.execute("SELECT 3");
  assert.deepEqual(
    requests.map(({ headers, body }) => [headers["wakedb-min-token"], body.requests[0].stmt.sql]),
    [
      [undefined, "/*+ max_staleness_ms=500 */ SELECT 1"],
      [formatToken(5), "SELECT 2"],
      [formatToken(5), "/*+ max_staleness_ms=0 */ SELECT 3"],
    ],
  );
  assert.equal(client.session.exportToken(), formatToken(7));
  const foreignToken = formatToken(9).replaceAll("a", "b");
  assert.throws(() => client.session.importToken(foreignToken), /different databases/);
});

test("rejects invalid options", () => {
  for (const config of [
    { freshness: "eventual" },
    { freshness: { maxStalenessMs: -1 } },
    { freshness: { maxStalenessMs: "0 */ SELECT 1 /*" } },
    { sessionToken: `${formatToken(1)}\n` },
    { retryTimeoutMs: NaN },
  ]) {
    assert.throws(() => createClient({ url: "http://127.0.0.1/db/test/", ...config }), RangeError);
  }
});

test("importToken() throws RangeError for a value that is not a string", () => {
  const { session } = createClient({ url: "http://127.0.0.1/db/test/" });
  for (const token of [undefined, null, 1, [formatToken(1)]]) {
    assert.throws(() => session.importToken(token), RangeError);
  }
  assert.equal(session.exportToken(), undefined);
});
