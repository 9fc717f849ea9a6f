import { requirePackage } from "./harness.js";

/** With STOCK_KNEX=1, it is Knex's own SQLite dialect on the same driver, as in @libsql/knex-libsql 0.1. */
export function createKnex(url) {
  const config = requirePackage("@wakedb/knex").createKnexConfig({ url, authToken: "unchecked" });
  if (process.env.STOCK_KNEX) {
    delete config.client.prototype.transaction;
    delete config.client.prototype._query;
  }
  return requirePackage("knex")(config);
}
