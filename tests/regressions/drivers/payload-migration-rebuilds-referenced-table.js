// Payload 3.97 runs each statement of a generated migration with Drizzle's run(), so on its own
// stream. CONTROL=1 uses a local file.
// Bug id: user-503.
import path from "node:path";

import {
  createTemporaryDirectory,
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  startCluster,
} from "../support/harness.js";
import { createDatabase } from "../support/sql_requests.js";

const { sql } = requirePackage("drizzle-orm");
const { drizzle } = requirePackage("drizzle-orm/libsql");

// The form that Payload generates after a field's defaultValue has changed from 1 to 2.
const MIGRATION = [
  "PRAGMA foreign_keys=OFF;",
  "CREATE TABLE `__new_posts` (`id` integer PRIMARY KEY NOT NULL, `rank` numeric DEFAULT 2);",
  'INSERT INTO `__new_posts`("id", "rank") SELECT "id", "rank" FROM `posts`;',
  "DROP TABLE `posts`;",
  "ALTER TABLE `__new_posts` RENAME TO `posts`;",
  "PRAGMA foreign_keys=ON;",
];
const [node] = (await startCluster()).nodes;
await createDatabase(node, "site");
const url = IS_CONTROL
  ? `file:${path.join(createTemporaryDirectory(), "site.db")}`
  : `${node.url}/db/site/extended-error-codes/`;
const database = drizzle({ connection: { url } });
await database.$client.executeMultiple(`
  CREATE TABLE posts (id integer PRIMARY KEY NOT NULL, rank numeric DEFAULT 1);
  CREATE TABLE posts_items (id text PRIMARY KEY NOT NULL,
    _parent_id integer NOT NULL REFERENCES posts(id) ON DELETE cascade);
  INSERT INTO posts(id) VALUES (1);
  INSERT INTO posts_items VALUES ('a', 1), ('b', 1);`);

async function applyMigration() {
  for (const statement of MIGRATION) await database.run(sql.raw(statement));
}
const errors = [];
for (let attempt = 0; attempt < 2 && errors.length === attempt; ++attempt)
  await applyMigration().catch((error) =>
    errors.push((error.cause ?? error).message.slice(0, 110)),
  );

const { rows } = await database.$client.execute("SELECT count(*) FROM posts_items");
reportVerdict(
  errors.length > 0 || rows[0][0] !== 2,
  `${rows[0][0]} of 2 array rows remain; errors of the attempts: ${JSON.stringify(errors)}`,
);
