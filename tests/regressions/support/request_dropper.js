// A proxy on its own thread, because `libsql` blocks the main one.
import assert from "node:assert/strict";
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

/**
 * Starts a proxy for `node`, which resets the first request containing `droppedText`. Returns its `url`, and
 * `assertEqualRequests(lastText, runClient)`. That throws unless `runClient` sends the node the same requests as the
 * earlier clients, up to the first that contains `lastText`.
 */
export async function startRequestDropper(node, droppedText) {
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { url: node.url, droppedText },
  });
  const [port] = await once(worker, "message");
  const takeRequests = async (lastText) => {
    worker.postMessage(null);
    const [requests] = await once(worker, "message");
    return requests.slice(0, requests.findIndex(({ body }) => body.includes(lastText)) + 1);
  };
  const assertEqualRequests = async (lastText, runClient) => {
    const expectedRequests = await takeRequests(lastText);
    await runClient();
    assert.notEqual(expectedRequests.length, 0);
    assert.deepEqual(await takeRequests(lastText), expectedRequests);
    console.log(`a correct execution sends the same ${expectedRequests.length} requests`);
  };
  return { url: `http://127.0.0.1:${port}`, assertEqualRequests };
}

if (!isMainThread) {
  let { droppedText } = workerData;
  const requests = [];
  parentPort.on("message", () => parentPort.postMessage(requests.splice(0)));
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    if (droppedText && body.includes(droppedText)) {
      droppedText = undefined;
      return request.socket.resetAndDestroy();
    }
    const { method, headers } = request;
    // The node chooses each baton, and with it the length of the body.
    requests.push({
      target: request.url,
      headers: { ...headers, "content-length": undefined },
      body: body.toString().replace(/"baton":"[^"]*"/, '"baton":""'),
    });
    http
      .request(workerData.url + request.url, { method, headers }, (reply) =>
        reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
      )
      .end(body);
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
