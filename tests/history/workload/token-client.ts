// Sends writes with tokens that must not allow them. The checker looks for them in the final log.

import type { KeyObject } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { isFaultError } from "../checker/errors.js";
import type { Random } from "../support.js";
import { Endpoint } from "./endpoint.js";
import { HttpStream } from "./http-stream.js";
import { signToken } from "./jwt.js";
import type { Recorder } from "./recorder.js";
import { buildAppend } from "./schema.js";
import { findError } from "./sql-client.js";
import { WebSocketConnection } from "./websocket-connection.js";

/** How long before its token expires a transaction starts. It holds the write lock meanwhile. */
const EXPIRY_LEAD_MS = 200;

export class TokenClient {
  /** Each returns whether it got the expected error. */
  readonly actions = [
    () => this.attemptWrite("a read-only token", { id: this.database, a: "ro" }, "SQLITE_READONLY"),
    () => this.attemptWrite("another database's token", { id: "other" }, "PERMISSION_DENIED"),
    () => this.attemptWrite("an administration token", { admin: true, p: {} }, "PERMISSION_DENIED"),
    () => this.attemptWrite("another audience's token", { aud: "other" }, "UNAUTHENTICATED"),
    async () => {
      const exp = Math.ceil(Date.now() / 1000) + 1;
      await sleep(exp * 1000 - EXPIRY_LEAD_MS - Date.now());
      return this.attemptWrite("an expired token", { id: this.database, exp }, "UNAUTHENTICATED");
    },
  ];

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly database: string,
    private readonly privateKey: KeyObject,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {}

  /** With `claims.exp`, the write is in a transaction whose COMMIT follows that time. */
  private async attemptWrite(
    name: string,
    claims: { exp?: number; [name: string]: unknown },
    expectedCode: string,
  ): Promise<boolean> {
    const { database, recorder, random } = this;
    const { url: node } = random.drawElement(this.endpoints);
    const endpoint = new Endpoint(node, signToken(this.privateKey, claims));
    const source = random.drawElement(["pipeline", "cursor", "websocket"] as const);
    const connection =
      source === "websocket" ? new WebSocketConnection(endpoint, database) : undefined;
    const stream =
      connection?.openStream() ??
      new HttpStream(endpoint, database, source as HttpStream["transport"]);
    const writeId = recorder.allocateWriteId();
    const append = buildAppend(writeId, 10, true);
    const start = performance.now();
    let error = findError(
      await stream.executeStatements(claims.exp ? ["BEGIN", append] : [append], {
        isConditional: true,
      }),
    );
    if (claims.exp && !error) {
      // The margin covers the rounding of the timer.
      await sleep(Math.max(0, claims.exp * 1000 - Date.now()) + 50);
      error = findError(await stream.executeStatements(["COMMIT"], {}));
    }
    await stream.close();
    connection?.close();
    const fields = { database, node, source, start, end: performance.now(), writeId };
    recorder.recordEvent({
      type: "write",
      form: "interactive",
      isCommitAttempted: false,
      ...fields,
    });
    const isDenied = error?.code === expectedCode;
    recorder.recordEvent({
      type: "assertion",
      database,
      guarantee: "authorization",
      name: `a write with ${name} ${isDenied ? "is denied" : "fails"}`,
      isPassed: isDenied || isFaultError(error),
      details: { ...fields, error },
    });
    return isDenied;
  }
}
