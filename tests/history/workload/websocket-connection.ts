import WebSocket from "ws";
import { CONNECTION_FAILED, type RequestError } from "../history.js";
import { REQUEST_TIMEOUT_MS, TIMEOUT_ERROR } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import {
  createErrorReply,
  createSessionId,
  type CursorEntry,
  decodeCursorEntries,
  decodeOutcome,
  encodeBatch,
  type HranaOutcome,
  type Reply,
  type RequestOptions,
  type Stream,
} from "./stream.js";

/** A `hrana3` connection. All its streams are one session. */
export class WebSocketConnection {
  private readonly session = createSessionId("connection");
  private readonly socket: WebSocket;
  private readonly handshake: Promise<unknown>;
  private readonly pendingRequests = new Map<number, (outcome: HranaOutcome) => void>();
  private nextId = 1;
  private error?: RequestError;

  constructor(
    private readonly endpoint: Endpoint,
    private readonly database: string,
  ) {
    const url = `${endpoint.url.replace(/^http/, "ws")}/db/${database}/`;
    this.socket = new WebSocket(url, "hrana3");
    const handshakeTimer = setTimeout(() => this.close(TIMEOUT_ERROR), REQUEST_TIMEOUT_MS);
    this.socket.on("open", () => {
      this.socket.send(JSON.stringify({ type: "hello", jwt: endpoint.bearerToken ?? null }));
    });
    this.socket.on("message", (data: Buffer) => {
      const message = JSON.parse(data.toString()) as HranaOutcome & { request_id?: number };
      if (message.request_id !== undefined) this.pendingRequests.get(message.request_id)?.(message);
      else if (message.error) this.close(message.error);
    });
    this.socket.on("unexpected-response", (_, { statusCode, headers }) => {
      this.close({
        status: statusCode,
        code: "UPGRADE_REFUSED",
        retryAfter: headers["retry-after"],
      });
    });
    this.socket.on("error", ({ message }) => {
      this.close({ message });
    });
    this.socket.on("close", () => {
      this.close();
    });
    this.handshake = new Promise((resolve) => this.socket.on("open", resolve).on("close", resolve));
    void this.handshake.then(() => clearTimeout(handshakeTimer));
  }

  get isClosed(): boolean {
    return this.error !== undefined;
  }

  /** With `fetchCount`, each request is a cursor, of which one fetch takes that many entries. */
  openStream(fetchCount?: number): Stream {
    const streamId = this.nextId++;
    const opening = this.sendRequest({ type: "open_stream", stream_id: streamId });
    return {
      endpoint: this.endpoint,
      database: this.database,
      transport: "websocket",
      session: this.session,
      executeStatements: async (statements, options) => {
        if (fetchCount) {
          const { error } = await opening;
          if (error) return createErrorReply(statements.length, error);
          return this.executeCursor(streamId, statements, options, fetchCount);
        }
        const request = { ...encodeRequest(statements, options), stream_id: streamId };
        const [opened, executed] = await Promise.all([opening, this.sendRequest(request)]);
        return decodeReply(opened.error && executed.error ? opened : executed, statements.length);
      },
      close: async () => {
        await this.sendRequest({ type: "close_stream", stream_id: streamId });
      },
    };
  }

  /** Fails all pending and later requests with `cause`. */
  close(cause: Partial<RequestError> = {}): void {
    this.error ??= { code: CONNECTION_FAILED, message: "WebSocket closed", ...cause };
    for (const resolve of this.pendingRequests.values()) resolve({ error: this.error });
    this.socket.terminate();
  }

  private async executeCursor(
    streamId: number,
    statements: string[],
    options: RequestOptions,
    fetchCount: number,
  ): Promise<Reply> {
    const cursor = { cursor_id: this.nextId++ };
    const batch = encodeBatch(statements, options);
    let outcome = await this.sendRequest({
      type: "open_cursor",
      stream_id: streamId,
      ...cursor,
      batch,
    });
    const entries: CursorEntry[] = [];
    for (let isDone = false; !isDone && !outcome.error;) {
      outcome = await this.sendRequest({ type: "fetch_cursor", ...cursor, max_count: fetchCount });
      if (outcome.response?.type !== "fetch_cursor") break;
      entries.push(...outcome.response.entries);
      isDone = outcome.response.done;
    }
    await this.sendRequest({ type: "close_cursor", ...cursor });
    if (outcome.error) return createErrorReply(statements.length, outcome.error);
    const results = decodeCursorEntries(entries, statements.length);
    return { results, token: outcome.commit_token, servedBy: outcome.served_by };
  }

  private async sendRequest(request: object): Promise<HranaOutcome> {
    await this.handshake;
    if (this.error) return { error: this.error };
    const requestId = this.nextId++;
    const timer = setTimeout(() => this.close(TIMEOUT_ERROR), REQUEST_TIMEOUT_MS);
    this.socket.send(JSON.stringify({ type: "request", request_id: requestId, request }));
    const outcome = await new Promise<HranaOutcome>((resolve) =>
      this.pendingRequests.set(requestId, resolve),
    );
    this.pendingRequests.delete(requestId);
    clearTimeout(timer);
    return outcome;
  }
}

function encodeRequest(statements: string[], options: RequestOptions): object {
  return statements.length === 1
    ? { type: "execute", stmt: { sql: statements[0] } }
    : { type: "batch", batch: encodeBatch(statements, options) };
}

function decodeReply(outcome: HranaOutcome, statementCount: number): Reply {
  return {
    results: decodeOutcome(outcome, statementCount),
    token: outcome.commit_token,
    servedBy: outcome.served_by,
  };
}
