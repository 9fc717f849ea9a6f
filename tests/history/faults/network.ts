import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";

/** Selects the traffic to block by the names of its sender and receiver. */
export type TrafficFilter = (sender: string, receiver: string) => boolean;

/** One direction of a proxied connection. */
interface Flow {
  input: Socket;
  output: Socket;
  matchesFilter: (filter: TrafficFilter) => boolean;
  isBlocked: boolean;
}

/**
 * Loopback TCP proxies that can block each direction separately. As with TCP retransmission,
 * blocked bytes arrive when the partition ends, even if their sender has timed out by then.
 */
export class Network {
  private readonly flows = new Set<Flow>();
  private readonly filters = new Set<TrafficFilter>();
  private readonly resettingFilters = new WeakSet<TrafficFilter>();
  private readonly matchedFilters = new WeakSet<TrafficFilter>();

  /**
   * Starts a proxy to `serverPort` and returns its port. If `clientNames` has several elements, a
   * connection belongs to the first that the client sends: a peer's handshake has its node id.
   */
  async startProxy(clientNames: string[], serverName: string, serverPort: number): Promise<number> {
    const socketOptions = { allowHalfOpen: true, noDelay: true };
    const proxy = createServer(socketOptions, (client) => {
      const server = connect({ ...socketOptions, host: "127.0.0.1", port: serverPort });
      let clientName = clientNames.length === 1 ? clientNames[0] : undefined;
      const identifyClient = (chunk: Buffer) => {
        clientName = clientNames.find((name) => chunk.includes(name));
        if (!clientName) return;
        client.off("data", identifyClient);
        this.applyFilters(this.flows);
      };
      if (!clientName) client.on("data", identifyClient);
      this.addFlow(client, server, (filter) => !!clientName && filter(clientName, serverName));
      this.addFlow(server, client, (filter) => !!clientName && filter(serverName, clientName));
    });
    await once(proxy.listen(0, "127.0.0.1"), "listening");
    return (proxy.address() as AddressInfo).port;
  }

  /** Blocks traffic while `action` runs. Returns whether `filter` matched any connection. */
  async blockTraffic(filter: TrafficFilter, action: () => Promise<unknown>): Promise<boolean> {
    this.filters.add(filter);
    this.applyFilters(this.flows);
    await action();
    this.filters.delete(filter);
    this.applyFilters(this.flows);
    return this.matchedFilters.has(filter);
  }

  /** Like `blockTraffic`, but closes the matching connections, so that their requests fail at once. */
  resetConnections(filter: TrafficFilter, action: () => Promise<unknown>): Promise<boolean> {
    this.resettingFilters.add(filter);
    return this.blockTraffic(filter, action);
  }

  /** Delays each byte of the matching traffic by `delayMs` while `action` runs. */
  async delayTraffic(filter: TrafficFilter, delayMs: number, action: () => Promise<unknown>) {
    const queues = new Map<Flow, { dueTime: number; chunk: Buffer }[]>();
    const forwardChunks = (now: number) => {
      for (const flow of this.flows) {
        if (!flow.matchesFilter(filter)) continue;
        const queue = queues.get(flow) ?? [];
        queues.set(flow, queue);
        for (let chunk; (chunk = flow.input.read() as Buffer | null);)
          queue.push({ dueTime: performance.now() + delayMs, chunk });
        while (queue[0] && queue[0].dueTime <= now) flow.output.write(queue.shift()?.chunk ?? "");
        if (queue.length === 0 && flow.input.readableEnded) flow.output.end();
      }
    };
    await this.blockTraffic(filter, async () => {
      const timer = setInterval(() => forwardChunks(performance.now()), 10);
      await action();
      clearInterval(timer);
      forwardChunks(Infinity);
    });
  }

  private addFlow(input: Socket, output: Socket, matchesFilter: Flow["matchesFilter"]): void {
    const flow = { input, output, matchesFilter, isBlocked: true };
    this.flows.add(flow);
    input.on("error", () => output.destroy());
    output.on("close", () => this.flows.delete(flow));
    this.applyFilters([flow]);
  }

  private applyFilters(flows: Iterable<Flow>): void {
    for (const flow of flows) {
      const matches = [...this.filters].filter(flow.matchesFilter);
      for (const filter of matches) this.matchedFilters.add(filter);
      if (matches.some((filter) => this.resettingFilters.has(filter))) {
        flow.input.destroy();
        flow.output.destroy();
      }
      const isBlocked = matches.length > 0;
      if (isBlocked === flow.isBlocked) continue;
      flow.isBlocked = isBlocked;
      if (isBlocked) flow.input.unpipe(flow.output);
      else flow.input.pipe(flow.output);
    }
  }
}
