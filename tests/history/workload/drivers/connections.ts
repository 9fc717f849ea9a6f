// One interface for the unmodified drivers.

import { once } from "node:events";
import { Worker } from "node:worker_threads";
import { type Client, createClient, type Transaction } from "@libsql/client/web";
import { connect } from "@tursodatabase/serverless";
import { createClient as createWakedbClient } from "@wakedb/client";
import type { DriverName } from "../../history.js";
import type { Random } from "../../support.js";
import type { LibsqlCall, LibsqlReply } from "./libsql-thread.js";

/** Methods reject with the driver's error. */
export interface Connection {
  beginTransaction(mode: "DEFERRED" | "IMMEDIATE"): Promise<unknown>;
  endTransaction(sql: "COMMIT" | "ROLLBACK"): Promise<unknown>;
  executeStatement(sql: string): Promise<unknown>;
  /** Returns the values of the first row. */
  queryRow(sql: string): Promise<ArrayLike<unknown> | undefined>;
  /** Replaces a comment as the way to allow a stale read. */
  queryStaleRow?(sql: string, maxStalenessMs: number): Promise<ArrayLike<unknown> | undefined>;
  close(): void;
}

export interface ConnectionOptions {
  url: string;
  authToken?: string;
}

export function openConnection(
  driver: DriverName,
  options: ConnectionOptions,
  random: Random,
): Connection {
  switch (driver) {
    case "libsql":
      return openLibsqlConnection(options, random);
    case "@tursodatabase/serverless":
      return openServerlessConnection(options, random);
    case "@libsql/client/http":
      return adaptClient(createClient(options));
    case "@libsql/client/ws":
      return adaptClient(createClient({ ...options, url: options.url.replace("http", "ws") }));
    case "@wakedb/client": {
      const client = createWakedbClient(options);
      return {
        ...adaptClient(client),
        queryStaleRow: async (sql, maxStalenessMs) =>
          (await client.withFreshness({ maxStalenessMs }).execute(sql)).rows[0],
      };
    }
  }
}

function openLibsqlConnection(options: ConnectionOptions, random: Random): Connection {
  const worker = new Worker(new URL("libsql-thread.js", import.meta.url), { workerData: options });
  const callDriver = async (method: LibsqlCall["method"], sql: string) => {
    worker.postMessage({ method, sql } satisfies LibsqlCall);
    const [{ row, errorMessage }] = (await once(worker, "message")) as [LibsqlReply];
    if (errorMessage) throw new Error(errorMessage);
    return row as unknown[] | undefined;
  };
  return {
    beginTransaction: (mode) => callDriver("exec", `BEGIN ${mode}`),
    endTransaction: (sql) => callDriver("exec", sql),
    executeStatement: (sql) => callDriver(random.drawElement(["exec", "run"]), sql),
    queryRow: (sql) => callDriver(random.drawElement(["get", "all"]), sql),
    close: () => void worker.terminate(),
  };
}

function openServerlessConnection(options: ConnectionOptions, random: Random): Connection {
  const connection = connect(options);
  return {
    beginTransaction: (mode) => connection.exec(`BEGIN ${mode}`),
    endTransaction: (sql) => connection.exec(sql),
    executeStatement: random.drawElement([
      (sql: string) => connection.exec(sql),
      (sql: string) => connection.run(sql),
      (sql: string) => connection.batch([sql]),
    ]),
    queryRow: async (sql) =>
      (await (await connection.prepare(sql)).raw().get()) as unknown[] | undefined,
    close: () => void connection.close(),
  };
}

function adaptClient(client: Client): Connection {
  let transaction: Transaction | undefined;
  return {
    beginTransaction: async (mode) => {
      transaction = await client.transaction(mode === "IMMEDIATE" ? "write" : "deferred");
    },
    endTransaction: async (sql) => {
      const ending = transaction;
      transaction = undefined;
      await (sql === "COMMIT" ? ending?.commit() : ending?.rollback());
    },
    executeStatement: (sql) => (transaction ?? client).execute(sql),
    queryRow: async (sql) => (await (transaction ?? client).execute(sql)).rows[0],
    close: () => client.close(),
  };
}
