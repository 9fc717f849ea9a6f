// Without the client class of docs/orms.md, Knex never recovers from a failed request. CONTROL=1 omits each trigger.
process.env.STOCK_KNEX = "1";
await import("../drivers/knex-recovers-from-failed-request.slow.js");
