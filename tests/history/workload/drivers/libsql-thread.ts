// Runs one connection of `libsql`, whose calls block their thread.

import { parentPort, workerData } from "node:worker_threads";
import Database from "libsql";

export interface LibsqlCall {
  method: "exec" | "run" | "get" | "all";
  sql: string;
}

export interface LibsqlReply {
  row?: unknown;
  errorMessage?: string;
}

const { url, authToken } = workerData as { url: string; authToken?: string };
// The driver's type declarations lack `authToken`.
const connection = new Database(url, { authToken } as Database.Options);

function executeCall({ method, sql }: LibsqlCall): unknown {
  if (method === "exec") return void connection.exec(sql);
  const statement = connection.prepare(sql);
  if (method === "run") return void statement.run();
  return method === "get" ? statement.raw().get() : statement.raw().all()[0];
}

parentPort?.on("message", (call: LibsqlCall) => {
  try {
    parentPort?.postMessage({ row: executeCall(call) } satisfies LibsqlReply);
  } catch (error) {
    parentPort?.postMessage({ errorMessage: String(error) } satisfies LibsqlReply);
  }
});
