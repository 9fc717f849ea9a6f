// Without the client class of docs/orms.md, commit() resolves after a failed COMMIT. CONTROL=1 omits each trigger.
process.env.STOCK_KNEX = "1";
await import("../drivers/knex-commit-reports-lost-transaction.slow.js");
