// A proxy can hide that its connection to a node broke. Each write of an unfinished cursor must therefore end inside a
// line, which no driver can parse, also on a node that forwards the cursor.
// Bug id: client-501.
import assert from "node:assert/strict";
import net from "node:net";
import { buffer } from "node:stream/consumers";

import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, runPipeline, startCluster } from "../support/harness.js";

const { owner, others } = await createDatabase(
  await startCluster({ nodesPerRegion: 2 }),
  "app",
  "SELECT 1",
);

/** Returns the HTTP chunks of a cursor's response. */
async function readChunks(node, baton, sql) {
  const body = JSON.stringify({ baton, batch: { steps: [{ stmt: { sql } }] } });
  const socket = net.connect(Number(new URL(node.url).port), "127.0.0.1");
  socket.write(
    `POST /db/app/v3/cursor HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
  const text = (await buffer(socket)).toString();
  assert.match(text.slice(0, 1000), /^HTTP\/1.1 200[^]*chunked/);
  // JSON has no CR, so the lines alternate between a chunk's size and its bytes.
  return text
    .slice(text.indexOf("\r\n\r\n") + 4)
    .split("\r\n")
    .filter((line, index) => index % 2 === 1 && line !== "");
}

let parsableCount = 0;
for (const node of [owner, others[0]]) {
  const { baton } = await runPipeline(owner, "app", "SELECT 1", { keepOpen: true });
  const chunks = await readChunks(node, baton, "SELECT value FROM generate_series(1, 200000)");
  assert.ok(chunks.length > 10, `the response has ${chunks.length} chunks`);
  assert.equal(chunks.join("").trim().split("\n").map(JSON.parse).length, 200003);
  for (let index = 1; index < chunks.length; index++)
    if (chunks[index - 1].endsWith("\n") || chunks[index].startsWith("\n")) parsableCount++;
}
reportVerdict(parsableCount > 0, `${parsableCount} writes end with a whole line`);
