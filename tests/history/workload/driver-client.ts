// Transactions of an unmodified @libsql/client whose statements are sent concurrently.

import { createClient } from "@libsql/client/web";
import { CONNECTION_FAILED, NO_RESPONSE, type RequestError } from "../history.js";
import { addTimeout, type Random } from "../support.js";
import type { Endpoint } from "./endpoint.js";
import type { Recorder } from "./recorder.js";
import { buildAppend, buildTotalUpdate, MIDDLE_STATEMENTS } from "./schema.js";
import { decodeResult } from "./sql-client.js";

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
  const writeId = recorder.allocateWriteId();
  const start = performance.now();
  let outcome;
  try {
    const transaction = await addTimeout(
      client.transaction(random.drawElement(["write", "deferred"])),
    );
    const [appended] = await addTimeout(
      Promise.allSettled([
        transaction.execute(buildAppend(writeId, 10, false)),
        transaction.execute(sql),
        transaction.execute(buildTotalUpdate(writeId)),
      ]),
    );
    // Like an application that ignores errors. The server must then refuse a partial commit.
    await addTimeout(transaction.commit());
    const row = appended.status === "fulfilled" ? appended.value.rows[0] : undefined;
    outcome = decodeResult({ row: row && [Number(row[0]), Number(row[1])] });
  } catch (error) {
    const converted = convertDriverError(error);
    outcome = isFatal && converted.code !== NO_RESPONSE ? {} : { error: converted };
  }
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

export function convertDriverError(error: unknown): RequestError {
  const { code, message } = error as { code?: string; message: string };
  return { code: !code || DRIVER_CODE_PATTERN.test(code) ? CONNECTION_FAILED : code, message };
}
