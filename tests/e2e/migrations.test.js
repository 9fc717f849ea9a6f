import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { symlinkSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely, sql } from "kysely";

import { createDatabase, getDatabaseUrl, openClient, selectColumn } from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import { REPOSITORY_ROOT } from "./support/processes.js";

const REFUSAL = /DROP TABLE shelf would delete or change rows of table book.*foreign_keys = OFF/;

/** Runs `drizzle-kit push` with `labelColumn` as a column of shelf, and returns its output. */
function pushSchema(directory, url, dialect, labelColumn) {
  writeFileSync(
    join(directory, "schema.ts"),
    `import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
    export const shelf = sqliteTable("shelf", { id: integer().primaryKey(), label: ${labelColumn} });
    export const book = sqliteTable("book", {
      id: integer().primaryKey(),
      shelfId: integer("shelf_id").references(() => shelf.id, { onDelete: "cascade" }),
    });`,
  );
  const { stdout, stderr } = spawnSync(
    "node_modules/.bin/drizzle-kit",
    ["push", `--dialect=${dialect}`, "--schema=schema.ts", `--url=${url}`, "--verbose"],
    { cwd: directory, encoding: "utf8", timeout: 120_000 },
  );
  return stdout + stderr;
}

test("a migration of a parent table keeps the child rows", async (context) => {
  const { nodes, directory } = await startCluster(context, "--regions=us");
  symlinkSync(join(REPOSITORY_ROOT, "node_modules"), join(directory, "node_modules"));
  const migrations = {
    async "drizzle-kit push, dialect sqlite"(url, client) {
      assert.match(pushSchema(directory, url, "sqlite", 'text().default("new")'), /DROP TABLE/);
      const insert = "INSERT INTO shelf DEFAULT VALUES RETURNING label";
      assert.deepEqual(await selectColumn(client, insert), ["new"]);
    },
    async "drizzle-kit push, dialect turso"(url, client) {
      assert.match(pushSchema(directory, url, "turso", 'text().default("new")'), /ALTER COLUMN/);
      const insert = "INSERT INTO shelf DEFAULT VALUES RETURNING label";
      assert.deepEqual(await selectColumn(client, insert), ["new"]);
    },
    "@libsql/client batch": (url, client) =>
      assert.rejects(client.batch(["PRAGMA foreign_keys = OFF", "DROP TABLE shelf"]), REFUSAL),
    async Kysely(url, client) {
      const database = new Kysely({ dialect: new LibsqlDialect({ client }) });
      await sql`PRAGMA foreign_keys = OFF`.execute(database);
      await assert.rejects(database.schema.dropTable("shelf").execute(), REFUSAL);
    },
  };
  await createDatabase(nodes[0], "source");
  pushSchema(directory, getDatabaseUrl(nodes[0], "source"), "turso", "text()");
  await openClient(context, nodes[0], "source").executeMultiple(
    "INSERT INTO shelf VALUES (1, 'old'); INSERT INTO book VALUES (1, 1), (2, 1)",
  );
  for (const [index, [description, runMigration]] of Object.entries(migrations).entries()) {
    await context.test(description, async (context) => {
      const name = `copy-${index}`;
      await createDatabase(nodes[0], name, { fork_from: { database: "source" } });
      const client = openClient(context, nodes[0], name);
      await runMigration(getDatabaseUrl(nodes[0], name), client);
      assert.deepEqual(await selectColumn(client, "SELECT id FROM book"), [1, 2]);
    });
  }
});
