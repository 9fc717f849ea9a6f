import { requirePackage } from "./harness.js";

/** Knex's own SQLite dialect on the driver of @libsql/knex-libsql 0.1, which adds nothing else. */
class StockClient extends requirePackage("knex/lib/dialects/sqlite3/index.js") {
  _driver() {
    return requirePackage("@libsql/sqlite3");
  }
}

/** Uses @wakedb/knex, or with STOCK_KNEX=1 that class. */
export function createKnex(url, options = {}) {
  const config = requirePackage("@wakedb/knex").createKnexConfig({ url, authToken: "unchecked" });
  if (process.env.STOCK_KNEX) config.client = StockClient;
  return requirePackage("knex")({ ...config, ...options });
}
