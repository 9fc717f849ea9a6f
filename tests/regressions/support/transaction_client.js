// One Hrana stream over a randomly chosen transport. `sendStatements()` resolves to
// { results, lsn, servedBy }, or to undefined after a failure of the request.
import { once } from "node:events";
import { requirePackage, sendRequest } from "./harness.js";

export const parseLsn = (token) => (token ? parseInt(token.split("-")[1], 16) : undefined);

const decodeRow = (row) => row.map(({ value }) => (value === undefined ? null : `${value}`));
const encodeRequest = ({ kind, sql }) =>
  kind === "sequence" ? { type: "sequence", sql } : { type: "execute", stmt: { sql } };

function decodeResult({ error, response }) {
  if (error) return { error };
  const { rows = [], affected_row_count, last_insert_rowid } = response.result ?? {};
  return { rows: rows.map(decodeRow), changeCount: affected_row_count, rowid: last_insert_rowid };
}

function decodeCursor(entries) {
  const results = [];
  let rows;
  for (const entry of entries) {
    if (entry.type === "step_begin") rows = [];
    if (entry.type === "row") rows.push(entry.row);
    if (entry.type === "step_error") results.push(decodeResult(entry));
    if (entry.type === "step_end")
      results.push(decodeResult({ response: { result: { ...entry, rows } } }));
  }
  return results;
}

export function openHttpStream(node, database, random, headers = {}) {
  let baton = null;
  const post = (path, body) =>
    sendRequest(`${node.url}/db/${database}/v3/${path}`, { body: { baton, ...body }, headers });
  async function sendStatements(statements) {
    const usesCursor = random.drawBoolean(0.25) && statements.every(({ kind }) => !kind);
    let response, results;
    if (usesCursor) {
      const steps = statements.map(({ sql }) => ({ stmt: { sql } }));
      response = await post("cursor", { batch: { steps } });
      if (response.status !== 200) return undefined;
      const [head, ...entries] = response.text.trim().split("\n").map(JSON.parse);
      [baton, results] = [head.baton, decodeCursor(entries)];
    } else {
      const storesSql = random.drawBoolean(0.2);
      const requests = statements.map(encodeRequest);
      if (storesSql) {
        delete (requests[0].stmt ?? requests[0]).sql;
        (requests[0].stmt ?? requests[0]).sql_id = 1;
        requests.unshift({ type: "store_sql", sql_id: 1, sql: statements[0].sql });
        requests.push({ type: "close_sql", sql_id: 1 });
      }
      response = await post("pipeline", { requests });
      if (response.status !== 200) return undefined;
      baton = response.json.baton;
      results = response.json.results
        .slice(+storesSql, storesSql ? -1 : undefined)
        .map(decodeResult);
    }
    if (results.length !== statements.length) return undefined;
    const lsn = parseLsn(response.headers.get("wakedb-commit-token"));
    // The token of a cursor precedes its later steps.
    const isStreamed = usesCursor && response.text.length > 60000;
    const servedBy = response.headers.get("wakedb-served-by");
    return { results, lsn: isStreamed ? undefined : lsn, servedBy };
  }
  return {
    sendStatements,
    close: () => baton && post("pipeline", { requests: [{ type: "close" }] }),
  };
}

export async function openWebSocketStream(node, database) {
  const url = `${node.url.replace("http", "ws")}/db/${database}/`;
  const socket = new (requirePackage("ws"))(url, "hrana3");
  const resolvers = [];
  socket.on("message", (text) => resolvers[JSON.parse(text).request_id]?.(JSON.parse(text)));
  socket.on("error", () => {}).on("close", () => resolvers.forEach((resolve) => resolve()));
  const sendMessage = (request) =>
    new Promise((resolve) => {
      if (socket.readyState !== socket.OPEN) return resolve();
      const requestId = resolvers.push(resolve) - 1;
      socket.send(JSON.stringify({ type: "request", request_id: requestId, request }));
    });
  await once(socket, "open").then(
    () => socket.send(JSON.stringify({ type: "hello" })),
    () => {},
  );
  await sendMessage({ type: "open_stream", stream_id: 1 });
  async function sendStatements(statements) {
    const messages = await Promise.all(
      statements.map((statement) => sendMessage({ ...encodeRequest(statement), stream_id: 1 })),
    );
    return messages.every(Boolean) ? { results: messages.map(decodeResult) } : undefined;
  }
  return { sendStatements, close: () => socket.close() };
}
