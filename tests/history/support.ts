import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { setTimeout as sleep } from "node:timers/promises";
import { NO_RESPONSE, type RequestError } from "./history.js";

/** A seeded Lehmer generator. */
export class Random {
  private static readonly modulus = 2147483647;
  private state: number;

  constructor(seed: string) {
    const digest = createHash("sha256").update(seed).digest();
    this.state = (digest.readUInt32LE() % (Random.modulus - 1)) + 1;
  }

  /** Returns an integer in [0, limit). */
  drawInteger(limit: number): number {
    this.state = (this.state * 48271) % Random.modulus;
    return Math.floor((this.state / Random.modulus) * limit);
  }

  drawBoolean(probability = 0.5): boolean {
    return this.drawInteger(1e6) < probability * 1e6;
  }

  drawElement<T>(elements: readonly T[]): T {
    const element = elements[this.drawInteger(elements.length)];
    assert(element !== undefined, "elements is empty");
    return element;
  }

  drawPermutation<T>(elements: readonly T[]): T[] {
    const remaining = [...elements];
    return elements.flatMap(() => remaining.splice(this.drawInteger(remaining.length), 1));
  }
}

/** Rejects with TIMEOUT_ERROR's fields if `promise` is pending after REQUEST_TIMEOUT_MS. */
export function addTimeout<T>(promise: Promise<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(
      () => reject(Object.assign(new Error(), TIMEOUT_ERROR)),
      REQUEST_TIMEOUT_MS,
    );
    void promise.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}

/** Polls `predicate`. Returns false if it is still false after `timeoutMs`. */
export async function waitUntil(
  predicate: () => Promise<boolean>,
  timeoutMs: number,
): Promise<boolean> {
  const deadline = performance.now() + timeoutMs;
  while (!(await predicate())) {
    if (performance.now() > deadline) return false;
    await sleep(100);
  }
  return true;
}

/** Exceeds the longest pause (30 s) plus the longest wait that docs/limits.md allows (60 s). */
export const REQUEST_TIMEOUT_MS = 120_000;

export const TIMEOUT_ERROR: RequestError = {
  code: NO_RESPONSE,
  message: `no response in ${REQUEST_TIMEOUT_MS} ms`,
};

export interface HttpResponse {
  /** 0 if the connection failed. `body` is then the error message. */
  status: number;
  headers: http.IncomingHttpHeaders;
  body: Buffer;
}

const httpAgent = new http.Agent({ keepAlive: true });
const httpsAgent = new https.Agent({ keepAlive: true });

/** Sends a request exactly once. Never rejects. */
export function sendHttpRequest(
  method: string,
  url: string,
  body?: string,
  headers: http.OutgoingHttpHeaders = {},
  timeout = REQUEST_TIMEOUT_MS,
): Promise<HttpResponse> {
  return new Promise((resolve) => {
    const handleError = (error: Error) => {
      resolve({ status: 0, headers: {}, body: Buffer.from(error.message) });
    };
    const [client, agent] = url.startsWith("https:") ? [https, httpsAgent] : [http, httpAgent];
    const request = client.request(url, { method, headers, agent, timeout }, (response) => {
      const chunks: Buffer[] = [];
      response.on("data", (chunk: Buffer) => chunks.push(chunk));
      response.on("error", handleError);
      response.on("end", () => {
        const status = response.statusCode ?? 0;
        resolve({ status, headers: response.headers, body: Buffer.concat(chunks) });
      });
    });
    request.on("timeout", () => request.destroy(new Error(`no response in ${timeout} ms`)));
    request.on("error", handleError);
    request.end(body);
  });
}

export function parseCount<Name extends string>(
  flags: Record<NoInfer<Name>, string>,
  name: Name,
): number {
  assert.match(flags[name], /^\d+$/, `--${name} must be a non-negative integer: ${flags[name]}`);
  return Number(flags[name]);
}
