import { LibsqlError } from "@libsql/client/http";

export type Fetch = (request: Request) => Promise<Response>;

const INITIAL_BACKOFF_MS = 25;
const MAX_BACKOFF_MS = 2000;

/** The request may or may not have taken effect. Repeat it only if it is idempotent. */
export class OutcomeUnknownError extends LibsqlError {
  override name = "OutcomeUnknownError";

  constructor(reason: string, cause?: unknown) {
    super(`the request may have taken effect: ${reason}`, "OUTCOME_UNKNOWN");
    this.cause = cause;
  }
}

/**
 * Returns undefined unless `response` is a refusal, which had no effect. wakedb's refusals have
 * Retry-After. A 503 without it can come from a proxy that had already forwarded the request.
 */
function getRetryDelayMs(response: Response): number | undefined {
  const header = response.headers.get("Retry-After");
  if (!header || (response.status !== 429 && response.status !== 503)) return undefined;
  const delayMs = /^\d+$/.test(header) ? Number(header) * 1000 : Date.parse(header) - Date.now();
  return Number.isNaN(delayMs) ? undefined : delayMs;
}

function isOutcomeKnown(response: Response): boolean {
  // wakedb's own 500, such as CORRUPT, commits nothing.
  if (response.status === 500) return response.headers.get("Content-Type") === "application/json";
  return response.status < 500 || getRetryDelayMs(response) !== undefined;
}

/** Wraps `sendRequest` so that it throws OutcomeUnknownError unless it gets a definite response. */
export function addOutcomeCheck(sendRequest: Fetch): Fetch {
  return async (request) => {
    let response: Response;
    try {
      const streamingResponse = await sendRequest(request);
      // The connection can also break inside the body.
      response = new Response(await streamingResponse.arrayBuffer(), streamingResponse);
    } catch (error) {
      throw new OutcomeUnknownError(String(error), error);
    }
    if (isOutcomeKnown(response)) return response;
    const body = await response.text();
    throw new OutcomeUnknownError(`HTTP status ${response.status} ${body.slice(0, 500)}`);
  };
}

/** Wraps `sendRequest` so that it repeats a refused request for at most `timeoutMs`. */
export function addRetries(sendRequest: Fetch, timeoutMs: number, isClosed: () => boolean): Fetch {
  return async (request) => {
    const deadline = performance.now() + timeoutMs;
    for (let attemptIndex = 0; !isClosed(); attemptIndex++) {
      const response = await sendRequest(request.clone());
      const minDelayMs = getRetryDelayMs(response);
      if (minDelayMs === undefined) return response;
      const backoffMs = Math.min(INITIAL_BACKOFF_MS * 2 ** attemptIndex, MAX_BACKOFF_MS);
      // Jitter keeps clients that were refused together from retrying together.
      const delayMs = Math.max(minDelayMs, backoffMs) * (1 + Math.random() / 2);
      if (performance.now() + delayMs > deadline) return response;
      await new Promise((resolve) => setTimeout(resolve, delayMs));
    }
    throw new LibsqlError("the client was closed before the request took effect", "CLIENT_CLOSED");
  };
}
