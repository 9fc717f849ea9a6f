export { LibsqlBatchError, LibsqlError } from "@libsql/client/http";
export type { InArgs, InStatement, ResultSet, Row, Transaction } from "@libsql/client/http";
export { createClient, type Client, type Config } from "./client.js";
export type { Freshness } from "./freshness.js";
export { OutcomeUnknownError } from "./retry.js";
export type { Session } from "./session.js";
