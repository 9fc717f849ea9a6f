import type { Fetch } from "./retry.js";

const TOKEN_PATTERN = /^[0-9a-f]{32}-[0-9a-f]{16}$/;

function getDatabaseId(token: string): string {
  return token.split("-")[0];
}

/** The highest commit token that a client has seen. Every read includes the state that it names. */
export class Session {
  #token: string | undefined;

  /** Returns a string that needs no escaping in a cookie, or undefined before the first query. */
  exportToken(): string | undefined {
    return this.#token;
  }

  /** Advances the session to `token`. An older token has no effect. */
  importToken(token: string): void {
    if (typeof token !== "string" || !TOKEN_PATTERN.test(token)) {
      throw new RangeError(`malformed session token ${JSON.stringify(String(token).slice(0, 64))}`);
    }
    this.#token ??= token;
    if (getDatabaseId(token) !== getDatabaseId(this.#token)) {
      throw new RangeError(`tokens ${token} and ${this.#token} belong to different databases`);
    }
    if (token > this.#token) this.#token = token;
  }

  /** Starts a new session, as is necessary after the database was deleted and created again. */
  clearToken(): void {
    this.#token = undefined;
  }
}

/**
 * Wraps `sendRequest` so that responses advance the session's token. With `needsToken`, requests
 * carry it.
 */
export function addSessionTracking(sendRequest: Fetch, session: Session, needsToken = true): Fetch {
  return async (request) => {
    const minToken = session.exportToken();
    if (minToken && needsToken) request.headers.set("Wakedb-Min-Token", minToken);
    const response = await sendRequest(request);
    const commitToken = response.headers.get("Wakedb-Commit-Token");
    if (commitToken) session.importToken(commitToken);
    return response;
  };
}
