// One Hrana stream over HTTP, and requests that must succeed.
import { runPipeline, sendAdmin } from "./harness.js";

export const GET_AUTOCOMMIT = { type: "get_autocommit" };
export const makeSequence = (sql) => ({ type: "sequence", sql });

export async function createDatabase(node, name, settings = {}) {
  const response = await sendAdmin(node, "PUT", `/databases/${name}`, settings);
  if (response.status >= 300) throw new Error(`cannot create ${name}: ${response.text}`);
}

export function requireSuccess(response) {
  if (response.status !== 200 || response.errors.some(Boolean))
    throw new Error(`the request failed with status ${response.status}: ${response.text}`);
  return response;
}

/** Runs `requests` on a new stream, closes it, and returns the rows of each request. */
export async function requireSql(node, database, requests) {
  return requireSuccess(await runPipeline(node, database, requests)).rows;
}

export class Stream {
  baton = null;

  constructor(node, database, headers = {}) {
    Object.assign(this, { node, database, headers });
  }

  async sendRequests(requests, keepOpen = true) {
    const { node, database, baton, headers } = this;
    const response = await runPipeline(node, database, requests, { baton, keepOpen, headers });
    if (response.status === 200) this.baton = response.baton;
    return response;
  }

  async requireRequests(requests) {
    return requireSuccess(await this.sendRequests(requests));
  }

  closeStream() {
    return this.sendRequests([], /* keepOpen= */ false);
  }
}
