// A migration may omit its foreign key check only if no statement of it can cause a violation.
// Bug id: client-77.
import { spawnSync } from "node:child_process";

import { createDatabase } from "../support/client_helpers.js";
import { reportVerdict, startCluster, WAKEDB } from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE users (id INTEGER PRIMARY KEY)",
  "CREATE TABLE posts (author REFERENCES users)",
  "INSERT INTO users VALUES (1)",
  "INSERT INTO posts VALUES (1)",
]);
const uncheckedStatements = [
  "ALTER TABLE posts ADD editor DEFAULT 2 REFERENCES users",
  "ALTER TABLE posts ADD COLUMN reviewer REFERENCES users AS (author + 1)",
  "ALTER TABLE main.posts ADD owner REFERENCES users DEFAULT 2",
  "WITH ids AS (SELECT 2) INSERT INTO posts (author) SELECT * FROM ids",
  "DROP TABLE users",
].filter((sql) => {
  const script = `${sql}; CREATE TABLE IF NOT EXISTS tags (id);`;
  const argv = ["shell", "shop", "--migration", "--url", owner.url, script];
  return !spawnSync(WAKEDB, argv, { env: {} }).stderr.includes("references a missing row");
});
reportVerdict(
  uncheckedStatements.length > 0,
  `unchecked: ${uncheckedStatements.join("; ") || "none"}`,
);
