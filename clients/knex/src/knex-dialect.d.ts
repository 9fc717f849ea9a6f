// The parts of Knex's SQLite dialect that this package extends. Knex has no types for them.

declare module "knex/lib/dialects/sqlite3/index.js" {
  import type { Knex } from "knex";

  class SqliteClient extends Knex.Client {
    _driver(): unknown;
    _query(connection: unknown, query: { sql: string }): Promise<unknown>;
  }

  export = SqliteClient;
}

declare module "knex/lib/dialects/sqlite3/execution/sqlite-transaction.js" {
  import type { Knex } from "knex";

  class SqliteTransaction {
    constructor(client: Knex.Client, container: unknown, config: unknown, outer: unknown);
    transactor: Knex.Transaction;
    commit(connection: unknown, value: unknown): Promise<unknown>;
    release(connection: unknown, value: unknown): Promise<unknown>;
  }

  export = SqliteTransaction;
}
