import assert from "node:assert/strict";
import { once } from "node:events";
import { createReadStream, createWriteStream } from "node:fs";
import http from "node:http";
import { json } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";

import { createClient } from "@libsql/client";

export function getDatabaseUrl(node, databaseName, scheme = "http") {
  return `${node.url.replace("http", scheme)}/db/${databaseName}/`;
}

/** Returns an unmodified @libsql/client that is closed when the test ends. */
export function openClient(context, node, databaseName, scheme) {
  const url = getDatabaseUrl(node, databaseName, scheme);
  const client = createClient({ url, authToken: node.authToken });
  context.after(() => client.close());
  return client;
}

export async function selectColumn(client, statement) {
  return (await client.execute(statement)).rows.map((row) => row[0]);
}

export async function selectValue(client, statement) {
  return (await selectColumn(client, statement))[0];
}

function unwrapResponse(status, body) {
  if (status >= 300) throw Object.assign(new Error(body.message), { status, code: body.code });
  return body;
}

/** Returns the response's JSON, or throws an error that has `status` and `code`. */
export async function sendAdminRequest(node, method, path, body) {
  const response = await fetch(`${node.url}/admin/v1/${path}`, {
    method,
    headers: node.authToken ? { Authorization: `Bearer ${node.authToken}` } : {},
    body: JSON.stringify(body),
  });
  return unwrapResponse(response.status, await response.json());
}

export function createDatabase(node, databaseName, body = { primary_region: node.region }) {
  return sendAdminRequest(node, "PUT", `databases/${databaseName}`, body);
}

export function inspectDatabase(node, databaseName) {
  return sendAdminRequest(node, "GET", `databases/${databaseName}`);
}

// These two use node:http because fetch() keeps a streamed request body in memory.
export async function importDatabase(node, databaseName, path) {
  const url = `${node.url}/admin/v1/databases/${databaseName}/import`;
  const request = createReadStream(path).pipe(http.request(url, { method: "POST" }));
  const [response] = await once(request, "response");
  const body = await json(response);
  request.destroy(); // A refusal can precede the end of the upload.
  return unwrapResponse(response.statusCode, body);
}

/** Writes the export to `path` and requires that it passes PRAGMA integrity_check. */
export async function exportAndCheckDatabase(node, databaseName, path) {
  const request = http.get(`${node.url}/admin/v1/databases/${databaseName}/export`);
  const [response] = await once(request, "response");
  assert.equal(response.statusCode, 200);
  await pipeline(response, createWriteStream(path));
  assert.deepEqual(await selectColumnFromFile(path, "PRAGMA integrity_check"), ["ok"]);
}

export function selectColumnFromFile(path, sql) {
  const client = createClient({ url: `file:${path}` });
  return selectColumn(client, sql).finally(() => client.close());
}
