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

/** The codes of wakedb's own 5xx responses that had no effect. A proxy's 5xx promises nothing. */
const DEFINITE_ERROR_CODES: Record<number, unknown[] | undefined> = {
  500: ["CORRUPT", "INTERNAL"],
  503: ["UNAVAILABLE", "TIMEOUT", "FENCED", "OVERLOADED"],
};

/** Returns undefined unless `response`, whose outcome is known, is a refusal to be retried. */
function getRetryDelayMs(response: Response): number | undefined {
  const header = response.headers.get("Retry-After");
  if (!header || (response.status !== 429 && response.status !== 503)) return undefined;
  const delayMs = /^\d+$/.test(header) ? Number(header) * 1000 : Date.parse(header) - Date.now();
  return Number.isNaN(delayMs) ? undefined : delayMs;
}

async function isOutcomeKnown(status: number, bytes: ArrayBuffer): Promise<boolean> {
  if (status < 500) return true;
  const body = (await new Response(bytes).json().catch(() => null)) as { code?: unknown } | null;
  return DEFINITE_ERROR_CODES[status]?.includes(body?.code) ?? false;
}

/** Wraps `sendRequest` so that it throws OutcomeUnknownError unless it gets a definite response. */
export function addOutcomeCheck(sendRequest: Fetch): Fetch {
  return async (request) => {
    let response: Response;
    let bytes: ArrayBuffer;
    try {
      const streamingResponse = await sendRequest(request);
      // The connection can also break inside the body.
      bytes = await streamingResponse.arrayBuffer();
      response = new Response(bytes, streamingResponse);
    } catch (error) {
      throw new OutcomeUnknownError(String(error), error);
    }
    if (await isOutcomeKnown(response.status, bytes)) return response;
    const body = await response.text();
    throw new OutcomeUnknownError(`HTTP status ${response.status} ${body.slice(0, 500)}`);
  };
}

/** Wraps `sendRequest` so that it repeats a refused request for at most `timeoutMs`. */
export function addRetries(sendRequest: Fetch, timeoutMs: number, isClosed: () => boolean): Fetch {
  return async (request) => {
    const deadline = performance.now() + timeoutMs;
    // In some releases of Node, the garbage collection of a clone() makes the original unusable.
    const body = await request.arrayBuffer();
    for (let attemptIndex = 0; !isClosed(); attemptIndex++) {
      const response = await sendRequest(new Request(request, { body }));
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
