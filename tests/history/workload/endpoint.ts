import { CONNECTION_FAILED, type RequestError } from "../history.js";
import { type HttpResponse, sendHttpRequest, TIMEOUT_ERROR } from "../support.js";

/** One node's client URL and the credentials for it. */
export class Endpoint {
  constructor(
    readonly url: string,
    readonly bearerToken: string | undefined,
  ) {}

  async sendRequest(
    method: string,
    path: string,
    body?: object,
    headers: Record<string, string> = {},
  ): Promise<HttpResponse & { error?: RequestError }> {
    const response = await sendHttpRequest(method, this.url + path, JSON.stringify(body), {
      ...headers,
      ...(this.bearerToken && { authorization: `Bearer ${this.bearerToken}` }),
    });
    return { ...response, error: parseError(response) };
  }
}

export function parseError({ status, headers, body }: HttpResponse): RequestError | undefined {
  if (status >= 200 && status < 300) return undefined;
  if (status === 0 && body.toString() === TIMEOUT_ERROR.message) return TIMEOUT_ERROR;
  if (status === 0) return { code: CONNECTION_FAILED, message: body.toString() };
  const fields =
    headers["content-type"] === "application/json"
      ? (JSON.parse(body.toString()) as RequestError)
      : { code: "NOT_JSON", message: body.toString() };
  return { ...fields, status, retryAfter: headers["retry-after"] };
}
