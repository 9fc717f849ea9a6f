// Takes one name through creation, restore in place, token revocation, deletion, undeletion and
// purge. These rewrite history, so the client is sequential and compares each answer with a model.

import type { KeyObject } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { classifyError } from "../checker/errors.js";
import type { Guarantee, RequestError } from "../history.js";
import type { Random } from "../support.js";
import { Endpoint } from "./endpoint.js";
import { HttpStream } from "./http-stream.js";
import { signToken } from "./jwt.js";
import type { Recorder } from "./recorder.js";
import { findError } from "./sql-client.js";
import { createSessionId } from "./stream.js";

const RETRY_TIMEOUT_MS = 180_000;
const RETRY_DELAY_MS = 200;

interface Response {
  error?: RequestError;
  token?: string;
  previous_token?: string;
  /** Each write inserts one power of two, so their sum is a bit set of the writes. */
  bits?: number;
}

/** Ends the use of a name whose state the model no longer knows. */
class UnknownStateError extends Error {}

function hasErrorClass({ error }: Response, ...errorClasses: string[]): boolean {
  return error !== undefined && error.status !== 400 && errorClasses.includes(classifyError(error));
}

export class LifecycleClient {
  private name = "";
  private jwt = "";
  private expectedBits = 0;
  private nextBit = 1;

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly regions: string[],
    private readonly privateKey: KeyObject,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {}

  async runCycles(prefix: string, isStopped: () => boolean): Promise<void> {
    while (!isStopped()) {
      this.name = createSessionId(`${prefix}-lifecycle`);
      try {
        while (!isStopped()) await this.runCycle();
      } catch (error) {
        if (!(error instanceof UnknownStateError)) throw error;
      }
    }
  }

  private async runCycle(): Promise<void> {
    await this.changeExistence("create", "PUT", "", { primary_region: this.drawRegion() }, true);
    this.jwt = this.signToken();
    this.expectedBits = 0;
    this.nextBit = 1;
    await this.executeSql("CREATE TABLE IF NOT EXISTS items(bit INTEGER PRIMARY KEY, padding)");
    const { token, bits = 0 } = await this.writeAndRead("lifecycle", "a new database is empty");
    await this.writeAndRead("durability", "read before a restore");
    const bitsBeforeRestore = this.expectedBits;
    const previousToken = await this.restoreDatabase(token, bits);
    await this.writeAndRead("lifecycle", "write after a restore");
    await this.restoreDatabase(previousToken, bitsBeforeRestore);

    const revocation = await this.retryRequest(() =>
      this.sendAdminRequest("POST", "/revoke-tokens"),
    );
    this.checkResponse("error-contract", "revoke", revocation, !revocation.error);
    await this.replaceRevokedToken();
    await this.writeAndRead("revocation", "write with a new token");

    await this.changeExistence("delete", "DELETE", "", undefined, false);
    await this.changeExistence("undelete", "POST", "/undelete", {}, true);
    await this.replaceRevokedToken();
    await this.writeAndRead("lifecycle", "an undeleted database has every write");
    await this.retryRequest(() => this.sendAdminRequest("POST", "/purge", {}));
    const verification = await this.retryRequest(() => this.sendAdminRequest("POST", "/verify"));
    this.checkResponse(
      "lifecycle",
      "a purge keeps shared pages",
      verification,
      !verification.error,
    );

    await this.changeExistence("delete", "DELETE", "", undefined, false);
    await this.retryRequest(() => this.sendAdminRequest("POST", "/purge", {}));
    const undeletion = await this.retryRequest(() =>
      this.sendAdminRequest("POST", "/undelete", {}),
    );
    this.checkResponse(
      "lifecycle",
      "a purge is final",
      undeletion,
      undeletion.error?.status === 404,
    );
  }

  private async writeAndRead(guarantee: Guarantee, name: string): Promise<Response> {
    const paddingBytes = this.random.drawElement([10, 10_000, 300_000]);
    const write = await this.executeSql(
      `REPLACE INTO items VALUES (${this.nextBit}, randomblob(${paddingBytes}))`,
      ["refused"],
    );
    // It could still commit after a later restore.
    if (hasErrorClass(write, "unknown")) throw new UnknownStateError();
    this.checkResponse("error-contract", "write", write, !write.error);
    this.expectedBits += this.nextBit;
    this.nextBit *= 2;
    if (this.random.drawBoolean(0.3))
      await this.sendAdminRequest("PATCH", "", { primary_region: this.drawRegion() });
    if (this.random.drawBoolean(0.3))
      await this.sendAdminRequest("POST", "/sleep", { drop_cache: true });
    return this.checkContents(guarantee, name, write.token);
  }

  private async checkContents(guarantee: Guarantee, name: string, minToken?: string) {
    const hint = minToken && this.random.drawBoolean() ? `/*+ min_token=${minToken} */` : "";
    const read = await this.executeSql(`${hint} SELECT coalesce(sum(bit), 0) FROM items`);
    this.checkResponse(guarantee, name, read, read.bits === this.expectedBits);
    return read;
  }

  private async restoreDatabase(token: string | undefined, bits: number) {
    const response = await this.retryRequest(async () => {
      const attempt = await this.sendAdminRequest("POST", "/restore", { token });
      if (hasErrorClass(attempt, "refused"))
        await this.checkContents("no-effect", "refused restore");
      return attempt;
    }, ["refused"]);
    if (hasErrorClass(response, "unknown")) throw new UnknownStateError();
    this.checkResponse("error-contract", "restore", response, !response.error);
    this.expectedBits = bits;
    await this.checkContents("lifecycle", "read after a restore", response.token);
    return response.previous_token;
  }

  private async replaceRevokedToken(): Promise<void> {
    for (const sql of ["SELECT count(*) FROM items", "DELETE FROM items"]) {
      const response = await this.executeSql(sql);
      this.checkResponse("revocation", "revoked token", response, response.error?.status === 401);
    }
    this.jwt = this.signToken();
  }

  private async changeExistence(
    name: string,
    method: string,
    suffix: string,
    body: object | undefined,
    shouldExist: boolean,
  ): Promise<void> {
    const checkExistence = async (guarantee: Guarantee, checkName: string, expected: boolean) => {
      const status = await this.retryRequest(() => this.sendAdminRequest("GET", ""));
      const isPassed = expected ? !status.error : status.error?.status === 404;
      this.checkResponse(guarantee, checkName, status, isPassed);
    };
    let unknownOutcomeCount = 0;
    const response = await this.retryRequest(async () => {
      const attempt = await this.sendAdminRequest(method, suffix, body);
      if (hasErrorClass(attempt, "unknown")) unknownOutcomeCount++;
      if (hasErrorClass(attempt, "refused") && unknownOutcomeCount === 0)
        await checkExistence("no-effect", `refused ${name}`, !shouldExist);
      return attempt;
    });
    const isRepeated = unknownOutcomeCount > 0 && [404, 409].includes(response.error?.status ?? 0);
    this.checkResponse("error-contract", name, response, !response.error || isRepeated);
    await checkExistence("lifecycle", `status after ${name}`, shouldExist);
  }

  private checkResponse(guarantee: Guarantee, name: string, response: Response, isPassed: boolean) {
    const details = { time: performance.now(), expectedBits: this.expectedBits, response };
    const database = this.name;
    this.recorder.recordEvent({ type: "assertion", database, guarantee, name, isPassed, details });
    if (!isPassed) throw new UnknownStateError();
  }

  private async retryRequest(
    sendRequest: () => Promise<Response>,
    errorClasses = ["refused", "unknown"],
  ): Promise<Response> {
    const deadline = performance.now() + RETRY_TIMEOUT_MS;
    for (;;) {
      const response = await sendRequest();
      if (!hasErrorClass(response, ...errorClasses)) return response;
      if (performance.now() > deadline) this.checkResponse("progress", "retry", response, false);
      await sleep(RETRY_DELAY_MS);
    }
  }

  private executeSql(sql: string, errorClasses?: string[]): Promise<Response> {
    const sendSql = async ({ url }: Endpoint) => {
      const stream = new HttpStream(new Endpoint(url, this.jwt), this.name, "pipeline");
      const reply = await stream.executeStatements([sql], { isLast: true });
      return { error: findError(reply), token: reply.token, bits: reply.results[0]?.row?.[0] };
    };
    return this.retryRequest(() => this.recordExchange(sql, sendSql), errorClasses);
  }

  private sendAdminRequest(method: string, suffix: string, request?: object): Promise<Response> {
    const path = `/admin/v1/databases/${this.name}${suffix}`;
    return this.recordExchange(`${method} ${path} ${JSON.stringify(request)}`, async (endpoint) => {
      const { error, body } = await endpoint.sendRequest(method, path, request);
      return error ? { error } : (JSON.parse(body.toString()) as Response);
    });
  }

  private async recordExchange(
    request: string,
    sendRequest: (endpoint: Endpoint) => Promise<Response>,
  ): Promise<Response> {
    const endpoint = this.random.drawElement(this.endpoints);
    const start = performance.now();
    const response = await sendRequest(endpoint);
    const details = { node: endpoint.url, start, end: performance.now(), request, response };
    this.recorder.recordEvent({ type: "exchange", database: this.name, details });
    if (response.error?.status === 500)
      this.checkResponse("error-contract", "500", response, false);
    return response;
  }

  private signToken(): string {
    return signToken(this.privateKey, { id: this.name });
  }

  private drawRegion(): string {
    return this.random.drawElement(this.regions);
  }
}
