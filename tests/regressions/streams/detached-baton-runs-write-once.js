// The new baton that `libsql` gets after a lost response is never used up, so a proxy's repetition
// of the next write runs again on the same node. CONTROL=1 loses no response.
// Bug id: client-50.
import { once } from "node:events";
import http from "node:http";
import path from "node:path";
import { buffer } from "node:stream/consumers";

import { createDatabase, runStatements } from "../support/client_helpers.js";
import {
  findFreePort,
  IS_CONTROL,
  PROJECT_DIRECTORY,
  reportVerdict,
  sendRequest,
  spawnProcess,
  startCluster,
} from "../support/harness.js";

const cluster = await startCluster();
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE events (name)"]);
const port = await findFreePort();
http
  .createServer(async (request, response) => {
    const body = await buffer(request);
    const headers = { "x-libsql-client-version": request.headers["x-libsql-client-version"] };
    const forwardRequest = () => sendRequest(owner.url + request.url, { body, headers });
    let reply = await forwardRequest();
    if (body.includes('"lost"') && !IS_CONTROL) return request.socket.resetAndDestroy();
    if (body.includes('"repeated"')) reply = await forwardRequest();
    response.writeHead(reply.status).end(reply.text);
  })
  .listen(port, "127.0.0.1");
const program = `
  const connection = new (require("libsql"))("http://127.0.0.1:${port}/db/app/");
  const insert = connection.prepare("INSERT INTO events VALUES (?) RETURNING name");
  for (const name of ["first", "lost", "next", "repeated"]) {
    try { insert.all(name); } catch {}
  }`;
const logPath = path.join(cluster.directory, "client.log");
await once(
  spawnProcess(
    [process.execPath, "--input-type=commonjs", "-e", program],
    logPath,
    {},
    { cwd: PROJECT_DIRECTORY },
  ),
  "exit",
);
const names = (await runStatements(owner, "app", ["SELECT name FROM events"]))[0].flat();
const rowCount = names.filter((name) => name === "repeated").length;
if (rowCount === 0) throw new Error(`the repeated write did not run: ${names}`);
reportVerdict(rowCount > 1, `rows: ${names}`);
