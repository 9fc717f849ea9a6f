// A proxy on its own thread, because `libsql` blocks the main one.
import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";
import { isMainThread, parentPort, Worker, workerData } from "node:worker_threads";

/** Returns the URL of a proxy for `node`, which resets the first request containing `droppedText`. */
export async function startRequestDropper(node, droppedText) {
  const worker = new Worker(new URL(import.meta.url), {
    workerData: { url: node.url, droppedText },
  });
  const [port] = await once(worker, "message");
  return `http://127.0.0.1:${port}`;
}

if (!isMainThread) {
  let { droppedText } = workerData;
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    if (droppedText && body.includes(droppedText)) {
      droppedText = undefined;
      return request.socket.resetAndDestroy();
    }
    const { method, headers } = request;
    http
      .request(workerData.url + request.url, { method, headers }, (reply) =>
        reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
      )
      .end(body);
  });
  server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
}
