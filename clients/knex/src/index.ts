import type { Knex } from "knex";
import { WakedbClient } from "./client.js";

export interface ConnectionOptions {
  /** `https://NODE/db/NAME/`, or the same with `http`, `wss` or `ws`. */
  url: string;
  authToken?: string;
}

/** Returns the argument of `knex()`, or the contents of a knexfile. */
export function createKnexConfig({ url, authToken }: ConnectionOptions): Knex.Config {
  const location = new URL(url);
  if (!location.pathname.endsWith("/")) location.pathname += "/";
  if (authToken) location.searchParams.set("authToken", authToken);
  return {
    client: WakedbClient,
    connection: { filename: location.href },
    useNullAsDefault: true,
  };
}
