// A migration that changes rows of one table still checks every foreign key. CONTROL=1 omits --migration.
process.env.MIGRATION_SQL = "CREATE TABLE tags(id); INSERT INTO tags VALUES (1)";
await import("../shell/migration-checks-only-affected-keys.slow.js");
