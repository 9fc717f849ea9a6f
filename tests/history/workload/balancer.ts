import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { CONNECTION_FAILED, type RequestError } from "../history.js";
import type { Random } from "../support.js";
import { Endpoint, parseError } from "./endpoint.js";

export interface LinkFaults {
  /** The probability that a request's body and response are transferred with delays. */
  slowProbability: number;
  /** The probability that the connection to the node is closed shortly after the request. */
  abandonProbability: number;
}

/** An HTTP load balancer for one client. It sends each request to a random node. */
export class Balancer {
  /** The latest error status or broken connection, which drivers do not report in full. */
  lastFailure?: RequestError;
  private readonly server = http.createServer((request, response) => {
    this.forwardRequest(request, response).catch(({ message }: Error) => {
      // A driver closes a cursor by disconnecting.
      if (!response.errored && response.destroyed) return;
      this.lastFailure = { code: CONNECTION_FAILED, message };
      response.destroy();
    });
  });

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly random: Random,
    private readonly faults: LinkFaults,
  ) {
    this.server.keepAliveTimeout = 0;
  }

  async listen(): Promise<Endpoint> {
    await once(this.server.listen(0, "127.0.0.1"), "listening");
    const { port } = this.server.address() as AddressInfo;
    return new Endpoint(`http://127.0.0.1:${port}`, this.endpoints[0]?.bearerToken);
  }

  close(): void {
    this.server.close();
    this.server.closeAllConnections();
  }

  private async forwardRequest(request: http.IncomingMessage, response: http.ServerResponse) {
    const isSlow = this.random.drawBoolean(this.faults.slowProbability);
    const reply = await this.sendToRandomNode(request, await buffer(request), isSlow);
    const { statusCode: status = 0, headers } = reply;
    if (status !== 200) {
      const body = await buffer(reply);
      // A driver's follow-up request must not hide that the outcome of its first one is unknown.
      if (this.lastFailure?.code !== CONNECTION_FAILED)
        this.lastFailure = parseError({ status, headers, body });
      response.writeHead(status, headers).end(body);
      return;
    }
    reply.on("error", ({ message }) => {
      if (!response.destroyed) this.lastFailure = { code: CONNECTION_FAILED, message };
    });
    if (isSlow) await sleep(this.random.drawInteger(300));
    await pipeline(reply, response.writeHead(status, headers)).catch(() => response.destroy());
  }

  /** Tries another node only if one refuses the connection. */
  private async sendToRandomNode(
    { method, url: path, headers }: http.IncomingMessage,
    body: Buffer,
    isSlow: boolean,
  ): Promise<http.IncomingMessage> {
    for (const { url } of this.random.drawPermutation(this.endpoints)) {
      const request = (url.startsWith("https:") ? https : http).request(url, {
        method,
        path,
        headers: { ...headers, host: new URL(url).host },
      });
      const sendBody = async () => {
        const splitOffset = isSlow ? this.random.drawInteger(body.length) : 0;
        if (isSlow) {
          request.write(body.subarray(0, splitOffset));
          await sleep(this.random.drawInteger(200));
        }
        request.end(body.subarray(splitOffset));
        if (!this.random.drawBoolean(this.faults.abandonProbability)) return;
        await sleep(this.random.drawInteger(10));
        request.destroy();
        throw new Error("the balancer abandoned the request");
      };
      try {
        const [reply] = await Promise.all([
          new Promise<http.IncomingMessage>((resolve, reject) =>
            request
              .on("response", (reply) => resolve(reply.on("error", reject)))
              .on("error", reject),
          ),
          sendBody(),
        ]);
        if (reply.destroyed) throw new Error("the connection broke inside the response");
        return reply;
      } catch (error) {
        if ((error as NodeJS.ErrnoException).code !== "ECONNREFUSED") throw error;
      }
    }
    throw new Error("every node refuses connections");
  }
}
