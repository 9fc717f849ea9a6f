// Requests that the SQL reproductions share.
import { runPipeline, sendAdmin } from "./harness.js";

export async function createDatabase(node, name, options = {}) {
  const response = await sendAdmin(node, "PUT", `/databases/${name}`, options);
  if (response.status !== 201)
    throw new Error(`cannot create database ${name}: ${response.status} ${response.text}`);
}

/** Like runPipeline, but throws unless the status is 200. SQL errors are left in `errors`. */
export async function runRequests(node, database, requests, options) {
  const response = await runPipeline(node, database, requests, options);
  if (response.status !== 200)
    throw new Error(`pipeline failed: ${response.status} ${response.text}`);
  return response;
}

/** Like runRequests, but also throws on a SQL error. */
export async function runWithoutErrors(node, database, requests, options) {
  const response = await runRequests(node, database, requests, options);
  const error = response.errors.find(Boolean);
  if (error) throw new Error(`unexpected SQL error: ${JSON.stringify(error)}`);
  return response;
}

/** Returns the rows of `sql` as JSON, or its error code and message. */
export async function describeResult(node, database, sql, options) {
  const { errors, rows } = await runRequests(node, database, sql, options);
  return errors[0] ? `${errors[0].code}: ${errors[0].message}` : JSON.stringify(rows[0]);
}
