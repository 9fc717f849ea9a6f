import type { KeyObject } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { isFaultError } from "../checker/errors.js";
import { DRIVER_NAMES, type Freshness } from "../history.js";
import { Random, waitUntil } from "../support.js";
import { AdminClient } from "./admin-client.js";
import { CELL_SCHEMA_STATEMENTS, recordCommitOrder, runCellTransaction } from "./cell-client.js";
import { runDriverTransaction } from "./driver-client.js";
import { Application } from "./drivers/application.js";
import { runShellTransaction } from "./drivers/shell.js";
import type { Endpoint } from "./endpoint.js";
import { drawFullTextQuery, FULL_TEXT_MAINTENANCE_STATEMENTS } from "./full-text.js";
import { HttpStream } from "./http-stream.js";
import { IrregularClient } from "./irregular-client.js";
import { drawLargeTableQuery, drawMaintenanceStatement } from "./large-table.js";
import { LifecycleClient } from "./lifecycle-client.js";
import { LoadBalancedStream } from "./load-balanced-stream.js";
import type { Recorder } from "./recorder.js";
import { type InvariantQuery, RTREE_SCHEMA_STATEMENT } from "./schema.js";
import { SqlClient, type TokenChain } from "./sql-client.js";
import { createSessionId } from "./stream.js";
import { TokenClient } from "./token-client.js";
import { WebSocketConnection } from "./websocket-connection.js";

export interface WorkloadOptions {
  endpoints: Endpoint[];
  databases: string[];
  seed: string;
  /** The mean delay between two operations of one client. */
  thinkTimeMs: number;
  /** The mean delay between two administration requests on one database. 0 disables them. */
  adminIntervalMs: number;
  recoveryTimeoutMs: number;
  /** Adds real drivers and load-balanced streams. */
  useSessionClients: boolean;
  /** Adds applications that keep a connection of each driver. */
  useDrivers: boolean;
  /** Adds interactive transactions of both modes on contended rows. */
  useTransactions: boolean;
  /** Adds scripts of `wakedb shell`. */
  shellBinary?: string;
  /** Adds slow links, abandoned requests, stream state and, with `privateKey`, restricted tokens. */
  useIrregularClients: boolean;
  /** Lets the transactions of `useSessionClients` trap. The nodes need `fault_functions`. */
  useTraps: boolean;
  /** Adds lifecycle clients, which sign their tokens with it. */
  privateKey?: KeyObject;
  /** If positive, adds the large table and its maintenance. */
  largeRowCount: number;
  /** Clients per database that read the large table. */
  coldReaderCount: number;
  /** Adds an FTS5 table, its readers and its maintenance. */
  useFullText: boolean;
  /** The mean delay between two maintenance statements of one table. 0 disables them. */
  maintenanceIntervalMs: number;
  /** Clients per database that send CPU-bound reads without a delay. */
  overloadClientCount: number;
}

/** Permits any replica, so that only the session constrains the read. */
const UNBOUNDED: Freshness = { maxStalenessMs: 3_600_000 };
const STALENESS_BOUNDS_MS = [0, 20, 100, 500, 3000];

const LIFECYCLE_CLIENTS_PER_DATABASE = 4;

type Action = (client: SqlClient) => Promise<boolean>;

export class Workload {
  private readonly random: Random;
  private readonly admin: AdminClient;
  private regions: string[] = [];
  private isStopped = false;

  constructor(
    private readonly options: WorkloadOptions,
    private readonly recorder: Recorder,
  ) {
    this.random = new Random(options.seed);
    const { endpoints, largeRowCount, useFullText } = options;
    this.admin = new AdminClient(endpoints, recorder, this.random, largeRowCount, useFullText);
  }

  async createDatabases(): Promise<void> {
    this.regions = await this.admin.listRegions();
    const statements = this.options.useDrivers ? [RTREE_SCHEMA_STATEMENT] : [];
    if (this.options.useTransactions) statements.push(...CELL_SCHEMA_STATEMENTS);
    for (const [index, database] of this.options.databases.entries()) {
      const region = this.regions[index % this.regions.length] ?? "";
      if (
        !(await this.retryAction(() => this.admin.createDatabase(database, region, statements)))
      ) {
        throw new Error(`cannot create database ${database} in region ${region}`);
      }
    }
  }

  /** Runs all clients until `stopEvent` resolves and their requests have ended. */
  async runClients(stopEvent: Promise<unknown>): Promise<void> {
    void stopEvent.then(() => (this.isStopped = true));
    await Promise.all(
      this.options.databases.flatMap((database) => [
        this.runAdministration(database),
        this.runTokenChain(database),
        this.runTokenChain(database),
        ...this.options.endpoints.flatMap((endpoint) => this.startClients(endpoint, database)),
        ...this.startOptionalClients(database),
      ]),
    );
  }

  /** Records whether every node serves every database, then exports all databases and forks. */
  async recordFinalState(): Promise<void> {
    const { databases, endpoints } = this.options;
    await Promise.all(
      databases.map(async (database) => {
        await Promise.all(endpoints.map((endpoint) => this.recordRecovery(endpoint, database)));
        if (this.options.useTransactions) {
          await this.retryAction(() =>
            recordCommitOrder(this.random.drawElement(endpoints), database, this.recorder),
          );
        }
        await this.retryAction(async () => {
          const writeIds = await this.admin.exportDatabase(database);
          if (writeIds) this.recorder.recordEvent({ type: "final", database, writeIds });
          return writeIds !== undefined;
        });
      }),
    );
    for (const { name, creation } of this.admin.forks) {
      const isRecovered = await this.retryAction(
        async () => (await this.admin.exportDatabase(name, creation)) !== undefined,
      );
      this.recorder.recordEvent({ type: "recovery", database: name, node: "any", isRecovered });
      if (!isRecovered) break;
    }
  }

  // Each client keeps to one node and one kind of operation. Otherwise all clients would soon wait
  // for a paused node, and none would read from an isolated node whose writes block.
  private startClients(endpoint: Endpoint, database: string): Promise<void>[] {
    const { random } = this;
    const drawBound = () => ({ maxStalenessMs: random.drawElement(STALENESS_BOUNDS_MS) });
    const drawTokenFreshness = () => ({
      ...(random.drawBoolean(0.25) && drawBound()),
      minToken: this.recorder.highestTokens.get(database),
    });
    const startClient = (thinkTimeFactor: number, action: Action) =>
      this.runClient(endpoint, database, thinkTimeFactor, action);
    return [
      startClient(1, (client) => client.readState({}, true)),
      startClient(1, (client) => client.readState(drawBound(), true)),
      startClient(1, (client) => client.readState(drawTokenFreshness(), true)),
      // A replica that is cut off from its primary can still serve this bound.
      startClient(2, (client) => client.readState({ maxStalenessMs: 2500 }, true)),
      startClient(2, (client) => client.runAutocommitWrites(1 + random.drawInteger(2), true)),
      startClient(2, (client) => client.runBatchWrite(true)),
      startClient(20, (client) => client.runWriteAndRead()),
      startClient(4, (client) => client.runReadTransaction()),
      // These hold the write lock for several round trips.
      startClient(30, (client) =>
        client.runInteractiveWrite(random.drawBoolean(0.8) ? "COMMIT" : "ROLLBACK"),
      ),
      startClient(
        2,
        async (client) =>
          (await (random.drawBoolean()
            ? client.runBatchWrite(false)
            : client.readState({}, false))) &&
          (await client.readState(UNBOUNDED, false)) &&
          (await client.readState(UNBOUNDED, true)),
      ),
    ];
  }

  private startOptionalClients(database: string): Promise<void>[] {
    const { random, recorder, options } = this;
    const { endpoints, largeRowCount, privateKey, shellBinary, thinkTimeMs, useTraps } = options;
    const clients: Promise<void>[] = [];
    const startLoops = (count: number, meanDelayMs: number, action: () => Promise<void>) => {
      const runLoop = async () => {
        while (!this.isStopped) {
          await action();
          await this.waitRandomTime(meanDelayMs);
        }
      };
      clients.push(...Array.from({ length: count }, runLoop));
    };
    const startMaintenance = (drawStatement: () => string) => {
      startLoops(options.maintenanceIntervalMs > 0 ? 1 : 0, options.maintenanceIntervalMs, () =>
        this.admin.runMaintenance(database, drawStatement()),
      );
    };
    const drawHint = () => random.drawElement(["", "/*+ max_staleness_ms=3000 */ "]);
    if (options.useSessionClients) {
      startLoops(2, 20 * thinkTimeMs, () =>
        runDriverTransaction(random.drawElement(endpoints), database, recorder, random, useTraps),
      );
      startLoops(3, thinkTimeMs, () => this.runLoadBalancedStream(database));
    }
    for (const endpoint of options.useTransactions ? endpoints : [])
      startLoops(3, 4 * thinkTimeMs, () =>
        runCellTransaction(endpoint, database, recorder, random),
      );
    // After the faults, each action must succeed, also on a connection that has lived through them.
    const runActions = async (
      name: string,
      actions: (() => Promise<boolean>)[],
      meanDelayMs: number,
    ) => {
      while (!this.isStopped) {
        await random.drawElement(actions)();
        await this.waitRandomTime(meanDelayMs);
      }
      let isRecovered = true;
      for (const action of actions) isRecovered &&= await this.retryAction(action);
      recorder.recordEvent({ type: "recovery", database, node: name, isRecovered });
    };
    for (const driver of options.useDrivers ? DRIVER_NAMES : []) {
      const runApplication = async () => {
        const application = await Application.start(driver, endpoints, database, recorder, random);
        await runActions(driver, application.actions, thinkTimeMs / 4);
        application.close();
      };
      clients.push(runApplication());
    }
    if (shellBinary) {
      const runScript = () =>
        runShellTransaction(shellBinary, random.drawElement(endpoints), database, recorder, random);
      clients.push(runActions("shell", [runScript], 40 * thinkTimeMs));
    }
    if (options.useIrregularClients) {
      const { actions } = new IrregularClient(endpoints, database, recorder, random);
      clients.push(runActions("irregular", actions, 4 * thinkTimeMs));
    }
    if (options.useIrregularClients && privateKey) {
      const { actions } = new TokenClient(endpoints, database, privateKey, recorder, random);
      clients.push(runActions("tokens", actions, 40 * thinkTimeMs));
    }
    if (privateKey) {
      startLoops(LIFECYCLE_CLIENTS_PER_DATABASE, 0, () => {
        const client = new LifecycleClient(endpoints, this.regions, privateKey, recorder, random);
        return client.runCycles(database, () => this.isStopped);
      });
    }
    if (largeRowCount > 0) {
      startMaintenance(() => drawMaintenanceStatement(random, largeRowCount));
      startLoops(options.coldReaderCount, 10 * thinkTimeMs, () =>
        this.checkInvariant(database, drawLargeTableQuery(random, largeRowCount), drawHint()),
      );
    }
    if (options.useFullText) {
      startMaintenance(() => random.drawElement(FULL_TEXT_MAINTENANCE_STATEMENTS));
      startLoops(2, 4 * thinkTimeMs, () =>
        this.checkInvariant(database, drawFullTextQuery(random), drawHint()),
      );
    }
    startLoops(options.overloadClientCount, 0, () => this.runCpuBoundRead(database));
    return clients;
  }

  private async runLoadBalancedStream(database: string): Promise<void> {
    const stream = new LoadBalancedStream(this.options.endpoints, database, this.random);
    const client = new SqlClient(stream, this.recorder, this.random);
    while (!this.isStopped) {
      const isSuccess = await (this.random.drawBoolean(0.1)
        ? client.runInteractiveWrite(this.random.drawBoolean(0.8) ? "COMMIT" : "ROLLBACK")
        : this.random.drawBoolean(0.3)
          ? client.runReadTransaction()
          : client.readState(UNBOUNDED, false));
      if (!isSuccess && !(await stream.rollBackTransaction())) break;
      await this.waitRandomTime(this.options.thinkTimeMs);
    }
    await stream.close();
  }

  private runCpuBoundRead(database: string): Promise<void> {
    const rowCount = this.random.drawElement([3000, 30_000, 1_000_000]);
    const sql = `WITH s(n) AS (VALUES (1) UNION ALL SELECT n + 1 FROM s LIMIT ${rowCount})
      SELECT max(n) FROM s`;
    return this.checkInvariant(database, { name: "CPU-bound read", sql, expectedValue: rowCount });
  }

  private async checkInvariant(database: string, query: InvariantQuery, hint = ""): Promise<void> {
    const { name, expectedValue } = query;
    const sql = hint + query.sql;
    const endpoint = this.random.drawElement(this.options.endpoints);
    const stream = new HttpStream(endpoint, database, "pipeline");
    const { results, servedBy, token } = await stream.executeStatements([sql], { isLast: true });
    const { row, error } = results[0] ?? {};
    this.recorder.recordEvent({
      type: "assertion",
      database,
      guarantee: error ? "error-contract" : "prefix",
      name: `${name} ${error?.code ?? "answered"}`,
      isPassed: error ? isFaultError(error) : row?.[0] === expectedValue,
      details: { sql, expectedValue, row, error, servedBy, token, time: performance.now() },
    });
    if (error) await this.waitRandomTime(100);
  }

  private async runClient(
    endpoint: Endpoint,
    database: string,
    thinkTimeFactor: number,
    action: Action,
  ) {
    let connection = new WebSocketConnection(endpoint, database);
    while (!this.isStopped) {
      if (connection.isClosed) connection = new WebSocketConnection(endpoint, database);
      const transport = this.random.drawElement(["pipeline", "cursor", "websocket"] as const);
      const stream =
        transport === "websocket"
          ? connection.openStream()
          : new HttpStream(endpoint, database, transport);
      const isSuccess = await action(new SqlClient(stream, this.recorder, this.random));
      await stream.close();
      await this.waitRandomTime(this.options.thinkTimeMs * thinkTimeFactor + (isSuccess ? 0 : 100));
    }
    connection.close();
  }

  private async runTokenChain(database: string): Promise<void> {
    const chain: TokenChain = { session: createSessionId("chain") };
    while (!this.isStopped) {
      const client = this.createClient(
        this.random.drawElement(this.options.endpoints),
        database,
        chain,
      );
      if (this.random.drawBoolean(0.3)) await client.runAutocommitWrites(1, true);
      else await client.readState({ minToken: chain.token }, true);
      await this.waitRandomTime(this.options.thinkTimeMs / 10);
    }
  }

  private async runAdministration(database: string): Promise<void> {
    if (this.options.adminIntervalMs === 0) return;
    const actions = this.random.drawPermutation<() => Promise<unknown>>([
      () => this.admin.sleepDatabase(database),
      () => this.admin.moveDatabase(database, this.random.drawElement(this.regions)),
      () => this.admin.forkDatabase(database),
      () => this.admin.forkDatabase(database, this.recorder.highestTokens.get(database)),
      () => this.admin.verifyDatabase(database),
      () => this.admin.exportDatabase(database),
    ]);
    for (let index = 0; !this.isStopped; index++) {
      await this.waitRandomTime(this.options.adminIntervalMs);
      await actions[index % actions.length]?.();
    }
  }

  private async recordRecovery(endpoint: Endpoint, database: string): Promise<void> {
    const isRecovered = await this.retryAction(
      async () =>
        (await this.createClient(endpoint, database).runAutocommitWrites(1, true)) &&
        (await this.createClient(endpoint, database).readState({}, true)),
    );
    this.recorder.recordEvent({ type: "recovery", database, node: endpoint.url, isRecovered });
  }

  private createClient(endpoint: Endpoint, database: string, chain?: TokenChain): SqlClient {
    const stream = new HttpStream(endpoint, database, "pipeline");
    return new SqlClient(stream, this.recorder, this.random, chain);
  }

  private retryAction(action: () => Promise<boolean>): Promise<boolean> {
    return waitUntil(action, this.options.recoveryTimeoutMs);
  }

  private waitRandomTime(meanMs: number): Promise<void> {
    return sleep(this.random.drawInteger(2 * meanMs));
  }
}
