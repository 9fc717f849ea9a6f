// Transactions of an unmodified @libsql/client whose statements are sent concurrently.

import { createClient } from "@libsql/client/web";
import { CONNECTION_FAILED, type RequestError } from "../history.js";
import { type Random, REQUEST_TIMEOUT_MS } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import type { Recorder } from "./recorder.js";
import { buildAppend, buildTotalUpdate } from "./schema.js";
import { decodeResult } from "./sql-client.js";

/** Statements for the middle of a transaction. After a fatal one, nothing of it may commit. */
const MIDDLE_STATEMENTS = [
  { sql: "SELECT count(*) FROM buckets", isFatal: false },
  { sql: "SELECT missing_column FROM buckets", isFatal: false },
  { sql: "INSERT INTO buckets VALUES (100, 1, NULL), (0, 1, NULL)", isFatal: false },
  { sql: "INSERT OR ROLLBACK INTO buckets VALUES (100, 1, NULL), (0, 1, NULL)", isFatal: true },
];
const TRAP_STATEMENT = {
  sql: "UPDATE buckets SET total = total + iif(id < 4, 1, fault_write(0x80000000, id))",
  isFatal: true,
};

export async function runDriverTransaction(
  endpoint: Endpoint,
  database: string,
  recorder: Recorder,
  random: Random,
  useTraps: boolean,
): Promise<void> {
  const { sql, isFatal } = random.drawElement([
    ...MIDDLE_STATEMENTS,
    ...(useTraps ? [TRAP_STATEMENT] : []),
  ]);
  const scheme = random.drawElement(["http", "ws"]);
  const client = createClient({
    url: `${endpoint.url.replace("http", scheme)}/db/${database}/`,
    authToken: endpoint.bearerToken,
  });
  let timeoutError: RequestError | undefined;
  const timer = setTimeout(() => {
    timeoutError = { code: CONNECTION_FAILED, message: `no response in ${REQUEST_TIMEOUT_MS} ms` };
    client.close();
  }, REQUEST_TIMEOUT_MS);
  const writeId = recorder.allocateWriteId();
  const start = performance.now();
  let outcome;
  try {
    const transaction = await client.transaction(random.drawElement(["write", "deferred"]));
    const [appended] = await Promise.allSettled([
      transaction.execute(buildAppend(writeId, 10, false)),
      transaction.execute(sql),
      transaction.execute(buildTotalUpdate(writeId)),
    ]);
    // Like an application that ignores errors. The server must then refuse a partial commit.
    await transaction.commit();
    const row = appended.status === "fulfilled" ? appended.value.rows[0] : undefined;
    outcome = decodeResult({ row: row && [Number(row[0]), Number(row[1])] });
  } catch (error) {
    outcome = isFatal ? {} : { error: timeoutError ?? convertDriverError(error) };
  }
  clearTimeout(timer);
  client.close();
  recorder.recordEvent({
    type: "write",
    source: "driver",
    form: "interactive",
    database,
    node: endpoint.url,
    start,
    end: performance.now(),
    writeId,
    isCommitAttempted: !isFatal,
    ...outcome,
  });
}

/** The codes with which the driver reports a closed connection, stream or transaction. */
const DRIVER_CODE_PATTERN = /^(HRANA_(WEBSOCKET|CLOSED)_ERROR|(TRANSACTION|CLIENT)_CLOSED)$/;

function convertDriverError(error: unknown): RequestError {
  const { code, message } = error as { code?: string; message: string };
  return { code: !code || DRIVER_CODE_PATTERN.test(code) ? CONNECTION_FAILED : code, message };
}
