// Slow links, abandoned requests, large cursors, and stream state that outlives a request.

import { setTimeout as sleep } from "node:timers/promises";
import { isFaultError } from "../checker/errors.js";
import type { Freshness } from "../history.js";
import type { Random } from "../support.js";
import { Balancer, type LinkFaults } from "./balancer.js";
import type { Endpoint } from "./endpoint.js";
import { HttpStream } from "./http-stream.js";
import type { Recorder } from "./recorder.js";
import { findError, SqlClient } from "./sql-client.js";
import type { Stream } from "./stream.js";
import { WebSocketConnection } from "./websocket-connection.js";

const UNBOUNDED: Freshness = { maxStalenessMs: 3_600_000 };
const SLOW_LINK: LinkFaults = { slowProbability: 0.5, abandonProbability: 0 };
const BREAKING_LINK: LinkFaults = { slowProbability: 0, abandonProbability: 0.5 };

/** The two fields of a stream's state, in a form that any stream can read. */
const STREAM_STATE_QUERY = `SELECT (SELECT * FROM pragma_foreign_keys),
  (SELECT count(*) FROM temp.sqlite_schema)`;

export class IrregularClient {
  /** Each returns whether it succeeded. */
  readonly actions = [
    () => this.useHttpStream("cursor", SLOW_LINK, (client) => this.readLargeResult(client)),
    () =>
      this.useHttpStream(this.drawTransport(), SLOW_LINK, (client) => this.writeAndRead(client)),
    () =>
      this.useHttpStream(this.drawTransport(), BREAKING_LINK, (client) =>
        this.writeAndRead(client),
      ),
    () => this.useWebSocketCursors((client) => this.readLargeResult(client)),
    () => this.useWebSocketCursors((client) => client.runBatchWrite(false)),
    () => this.useWebSocketCursors((client) => client.runInteractiveWrite("COMMIT")),
    () => this.abandonWebSocketTransaction(),
    () =>
      this.useHttpStream(this.drawTransport(), SLOW_LINK, (_, stream) =>
        this.checkStreamState(stream),
      ),
  ];

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly database: string,
    private readonly recorder: Recorder,
    private readonly random: Random,
  ) {}

  private async useHttpStream(
    transport: HttpStream["transport"],
    faults: LinkFaults,
    action: (client: SqlClient, stream: Stream) => Promise<boolean>,
  ): Promise<boolean> {
    const balancer = new Balancer(this.endpoints, this.random, faults);
    const stream = new HttpStream(await balancer.listen(), this.database, transport);
    const isSuccess = await action(this.createClient(stream), stream);
    await stream.close();
    balancer.close();
    return isSuccess;
  }

  /** Ends with a read on another stream of the connection, which must not go backwards. */
  private async useWebSocketCursors(
    action: (client: SqlClient) => Promise<boolean>,
  ): Promise<boolean> {
    const connection = this.openWebSocket();
    const fetchCount = this.random.drawElement([100, 1000]);
    const isSuccess =
      (await action(this.createClient(connection.openStream(fetchCount)))) &&
      (await this.createClient(connection.openStream()).readState(UNBOUNDED, true));
    connection.close();
    return isSuccess;
  }

  private async abandonWebSocketTransaction(): Promise<boolean> {
    const connection = this.openWebSocket();
    const transaction = this.createClient(connection.openStream()).runInteractiveWrite("COMMIT");
    await sleep(this.random.drawInteger(100));
    connection.close();
    await transaction;
    return true;
  }

  private readLargeResult(client: SqlClient): Promise<boolean> {
    const freshness = this.random.drawElement([{}, { maxStalenessMs: 500 }]);
    return client.readAroundLargeResult(freshness, this.random.drawElement([100, 300, 5000]));
  }

  private async writeAndRead(client: SqlClient): Promise<boolean> {
    const isWritten = await (this.random.drawBoolean()
      ? client.runBatchWrite(false)
      : client.runAutocommitWrites(2, false));
    return isWritten && client.readState(UNBOUNDED, false);
  }

  /** A stream starts with the defaults, and then has its own state or gets an error. */
  private async checkStreamState(stream: Stream): Promise<boolean> {
    const checkState = async (name: string, expectedRow: number[]) => {
      const hint = this.random.drawElement(["", "/*+ max_staleness_ms=3000 */ "]);
      const { results } = await stream.executeStatements([hint + STREAM_STATE_QUERY], {});
      const { row, error } = results[0] ?? {};
      this.recorder.recordEvent({
        type: "assertion",
        database: this.database,
        guarantee: error ? "error-contract" : "session",
        name: error ? `stream state ${error.code}` : name,
        isPassed: error ? isFaultError(error) : String(row) === String(expectedRow),
        details: { expectedRow, row, error, time: performance.now() },
      });
      return !error;
    };
    if (!(await checkState("a new stream has the default state", [1, 0]))) return false;
    const temporaryTables = this.random.drawElement([[], ["CREATE TEMP TABLE scratch(value)"]]);
    const statements = ["PRAGMA foreign_keys = OFF", ...temporaryTables];
    if (findError(await stream.executeStatements(statements, {}))) return false;
    let isSuccess = true;
    for (let count = 0; count < 3; count++) {
      await this.createClient(stream).runAutocommitWrites(1, false);
      isSuccess = await checkState("a stream keeps its state", [0, temporaryTables.length]);
    }
    return isSuccess;
  }

  private drawTransport(): HttpStream["transport"] {
    return this.random.drawElement(["pipeline", "cursor"]);
  }

  private openWebSocket(): WebSocketConnection {
    return new WebSocketConnection(this.random.drawElement(this.endpoints), this.database);
  }

  private createClient(stream: Stream): SqlClient {
    return new SqlClient(stream, this.recorder, this.random);
  }
}
