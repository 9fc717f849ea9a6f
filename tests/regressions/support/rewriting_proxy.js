import { once } from "node:events";
import http from "node:http";
import { buffer } from "node:stream/consumers";

/**
 * Starts a proxy for `node`. Its `dropsRequest(body)` can reset a request's connection, and its
 * `rewriteResponse(body)` can replace a cursor's response.
 */
export async function startRewritingProxy(node) {
  const proxy = { dropsRequest: () => false, rewriteResponse: (body) => body };
  const server = http.createServer(async (request, response) => {
    const body = await buffer(request);
    if (proxy.dropsRequest(body.toString())) return request.socket.resetAndDestroy();
    const { method, headers, url } = request;
    const upstream = http.request(node.url + url, { method, headers }).end(body);
    const [reply] = await once(upstream, "response");
    const text = (await buffer(reply)).toString();
    response.statusCode = reply.statusCode;
    response.end(url.endsWith("cursor") ? proxy.rewriteResponse(text) : text);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return Object.assign(proxy, { url: `http://127.0.0.1:${server.address().port}` });
}
