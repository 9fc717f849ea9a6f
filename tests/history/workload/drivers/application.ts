// An application that keeps one connection of a driver behind a load balancer. It reconnects only
// after a broken link or an expired stream, so the state that an error leaves affects its later statements.

import { isFaultError } from "../../checker/errors.js";
import {
  CONNECTION_FAILED,
  type DriverName,
  NO_RESPONSE,
  type RequestError,
  type Write,
} from "../../history.js";
import { addTimeout, type Random } from "../../support.js";
import { Balancer } from "../balancer.js";
import { convertDriverError } from "../driver-client.js";
import type { Endpoint } from "../endpoint.js";
import type { Recorder } from "../recorder.js";
import {
  buildAppend,
  buildLargeQuery,
  buildStateQuery,
  buildTotalUpdate,
  FAILING_RTREE_WRITE,
  MIDDLE_STATEMENTS,
} from "../schema.js";
import { decodeResult } from "../sql-client.js";
import { createSessionId, type StatementResult } from "../stream.js";
import { type Connection, openConnection } from "./connections.js";

const LINK_FAULTS = { slowProbability: 0.01, abandonProbability: 0.001 };
const MAX_STALENESS_MS = 3_600_000;

const TRANSACTION_STATEMENTS = [
  ...MIDDLE_STATEMENTS,
  { sql: FAILING_RTREE_WRITE, isFatal: false },
  { sql: "REPLACE INTO boxes VALUES (3, 0, 1)", isFatal: false },
  { sql: buildLargeQuery(200), isFatal: false },
];

/** Some drivers have the server's code only in their message. */
const SERVER_CODE_PATTERN =
  /\b(SQLITE_[A-Z_]+|UNAVAILABLE|OVERLOADED|TIMEOUT|FENCED|STREAM_EXPIRED|OUTCOME_UNKNOWN|NOT_FOUND|INVALID_ARGUMENT|LIMIT_EXCEEDED|CORRUPT|INTERNAL)\b/;

export class Application {
  /** Each returns whether it succeeded. */
  readonly actions = [
    () => this.readState(false),
    () => this.readState(true),
    () => this.runAutocommitWrite(),
    () => this.runFailingWrite(),
    () => this.runTransaction("COMMIT"),
    // If the ROLLBACK has left the transaction open, this write is acknowledged and lost.
    async () => {
      await this.runTransaction("ROLLBACK");
      return this.runAutocommitWrite();
    },
  ];
  private connection?: Connection;
  private session = createSessionId("driver");
  private isBroken = false;
  /** Whether the latest call got STREAM_EXPIRED. */
  private isExpired = false;

  private constructor(
    private readonly driver: DriverName,
    private readonly drawEndpoint: () => Endpoint,
    private readonly balancer: Balancer,
    private readonly database: string,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {}

  static async start(
    driver: DriverName,
    endpoints: Endpoint[],
    database: string,
    recorder: Recorder,
    random: Random,
  ): Promise<Application> {
    const balancer = new Balancer(endpoints, random, LINK_FAULTS);
    const balanced = await balancer.listen();
    const drawEndpoint = () =>
      driver === "@libsql/client/ws" ? random.drawElement(endpoints) : balanced;
    return new Application(driver, drawEndpoint, balancer, database, recorder, random);
  }

  close(): void {
    this.connection?.close();
    this.balancer.close();
  }

  private async readState(hasHint: boolean): Promise<boolean> {
    await this.recoverConnection();
    const maxStalenessMs = hasHint ? MAX_STALENESS_MS : undefined;
    const start = performance.now();
    const outcome = decodeResult(await this.queryRow(buildStateQuery(100), maxStalenessMs));
    this.recorder.recordEvent({
      type: "read",
      ...this.describeOperation(start),
      maxStalenessMs,
      ...outcome,
    });
    return !outcome.error;
  }

  private async runAutocommitWrite(): Promise<boolean> {
    await this.recoverConnection();
    const writeId = this.recorder.allocateWriteId();
    const start = performance.now();
    const outcome = decodeResult(await this.queryRow(buildAppend(writeId, 10, true)));
    this.recordWrite(start, { form: "autocommit", writeId, isCommitAttempted: true, ...outcome });
    return !outcome.error;
  }

  private async runFailingWrite(): Promise<boolean> {
    await this.recoverConnection();
    const { error } = await this.executeStatement(FAILING_RTREE_WRITE);
    const isRejected = error?.message.includes("rtree constraint failed") ?? false;
    this.recorder.recordEvent({
      type: "assertion",
      database: this.database,
      guarantee: "error-contract",
      name: "an invalid write fails",
      isPassed: isRejected || isFaultError(error),
      details: { driver: this.driver, time: performance.now(), error },
    });
    return isRejected;
  }

  /** Returns whether it committed. */
  private async runTransaction(lastStatement: "COMMIT" | "ROLLBACK"): Promise<boolean> {
    await this.recoverConnection();
    const { random } = this;
    const writeId = this.recorder.allocateWriteId();
    const start = performance.now();
    const recordFailure = (error?: RequestError) => {
      this.recordWrite(start, { form: "interactive", writeId, isCommitAttempted: false, error });
      return false;
    };
    const mode = random.drawElement(["DEFERRED", "IMMEDIATE"] as const);
    const begun = await this.callDriver("BEGIN", (connection) => connection.beginTransaction(mode));
    if (begun.error) return recordFailure(begun.error);

    const { sql, isFatal } = random.drawElement(TRANSACTION_STATEMENTS);
    // Like statements that were sent together. The server must then refuse a partial commit.
    const ignoresErrors = random.drawBoolean();
    const appended = await this.queryRow(buildAppend(writeId, 10, false));
    let { error } = appended;
    let isAborted = false;
    // After an error status, `libsql` keeps its transaction, which the application must roll back.
    const canContinue = () =>
      !this.isBroken &&
      !(this.driver === "libsql" && this.getLinkFailure()) &&
      (ignoresErrors || !(error || isAborted));
    if (canContinue()) {
      const middle = await (sql.startsWith("WITH")
        ? this.queryRow(sql)
        : this.executeStatement(sql));
      if (middle.error?.code.startsWith("SQLITE_")) isAborted = isFatal;
      else error ??= middle.error;
    }
    if (canContinue()) {
      const updated = await this.executeStatement(buildTotalUpdate(writeId));
      if (!isAborted) error ??= updated.error;
    }
    if (lastStatement === "COMMIT" && canContinue()) {
      const committed = await this.endTransaction("COMMIT");
      const mayCommit = !error && !isAborted;
      const outcome = decodeResult({ ...appended, error: committed.error });
      if (mayCommit)
        this.recordWrite(start, {
          form: "interactive",
          writeId,
          isCommitAttempted: true,
          ...outcome,
        });
      else recordFailure(error);
      if (committed.error) await this.endTransaction("ROLLBACK");
      return mayCommit && !committed.error;
    }
    await this.endTransaction("ROLLBACK");
    return recordFailure(error);
  }

  private async recoverConnection(): Promise<void> {
    if (this.isExpired && !this.isBroken) await this.endTransaction("ROLLBACK");
    if (!this.isExpired && !this.isBroken) return;
    this.isExpired = false;
    this.isBroken = false;
    // This client has no state outside a transaction but its session, which must continue.
    if (this.driver === "@wakedb/client") return;
    this.connection?.close();
    this.connection = undefined;
  }

  private endTransaction(sql: "COMMIT" | "ROLLBACK"): Promise<StatementResult> {
    return this.callDriver(sql, (connection) => connection.endTransaction(sql));
  }

  private executeStatement(sql: string): Promise<StatementResult> {
    return this.callDriver(sql, (connection) => connection.executeStatement(sql));
  }

  private async queryRow(sql: string, maxStalenessMs?: number): Promise<StatementResult> {
    const hint = maxStalenessMs ? `/*+ max_staleness_ms=${maxStalenessMs} */ ` : "";
    let row: ArrayLike<unknown> | undefined;
    const { error } = await this.callDriver(
      sql,
      async (connection) =>
        (row = await (maxStalenessMs && connection.queryStaleRow
          ? connection.queryStaleRow(sql, maxStalenessMs)
          : connection.queryRow(hint + sql))),
    );
    return { row: row && Array.from(row, Number), error };
  }

  private async callDriver(
    request: string,
    call: (connection: Connection) => Promise<unknown>,
  ): Promise<{ error?: RequestError }> {
    if (!this.connection) {
      const { url, bearerToken: authToken } = this.drawEndpoint();
      this.connection = openConnection(
        this.driver,
        { url: `${url}/db/${this.database}/`, authToken },
        this.random,
      );
    }
    this.balancer.lastFailure = undefined;
    let error: RequestError | undefined;
    await addTimeout(call(this.connection)).catch(
      (cause: unknown) => (error = this.convertError(cause)),
    );
    if (error && !error.code.startsWith("SQLITE_")) {
      const details = { driver: this.driver, time: performance.now(), request, error };
      this.recorder.recordEvent({
        type: "assertion",
        database: this.database,
        guarantee: "progress",
        name: "a driver's call ends",
        isPassed: error.code !== NO_RESPONSE,
        details,
      });
    }
    this.isExpired = error?.code === "STREAM_EXPIRED";
    const codes = [error?.code, this.getLinkFailure()?.code];
    this.isBroken ||= codes.includes(CONNECTION_FAILED) || codes.includes(NO_RESPONSE);
    // After an error, the other drivers may continue on a new stream or connection.
    if ((error || this.isBroken) && this.driver !== "@wakedb/client")
      this.session = createSessionId("driver");
    return { error };
  }

  private getLinkFailure(): RequestError | undefined {
    return this.balancer.lastFailure;
  }

  private convertError(cause: unknown): RequestError {
    const error = convertDriverError(cause);
    const code = SERVER_CODE_PATTERN.exec(`${error.code} ${error.message}`)?.[1];
    if (code) return { ...error, code };
    if (error.code === NO_RESPONSE) return error;
    // The exec() of `libsql` reports a SQL error without its code.
    const isSqlError = error.message.includes("Hrana(Api(");
    return this.getLinkFailure() ?? (isSqlError ? { ...error, code: "SQLITE_ERROR" } : error);
  }

  private recordWrite(
    start: number,
    fields: Pick<Write, "form" | "writeId" | "isCommitAttempted" | "state" | "error">,
  ): void {
    this.recorder.recordEvent({ type: "write", ...this.describeOperation(start), ...fields });
  }

  private describeOperation(start: number) {
    const { driver, database, session } = this;
    // The other drivers replace their stream or WebSocket without an error.
    const sessions = ["@tursodatabase/serverless", "@wakedb/client"].includes(driver)
      ? [session]
      : [];
    return {
      source: "driver",
      driver,
      database,
      node: "any",
      sessions,
      start,
      end: performance.now(),
    } as const;
  }
}
