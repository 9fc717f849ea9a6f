// `wakedb shell --migration` commits a reference to a column that is not unique, after which ordinary
// writes of both existing tables fail. CONTROL=1 references the primary key.
// Bug id: client-83.
import { spawnSync } from "node:child_process";
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  startCluster,
  WAKEDB,
} from "../support/harness.js";

const { owner } = await createDatabase(await startCluster(), "shop", [
  "CREATE TABLE users (id INTEGER PRIMARY KEY, email)",
  "CREATE TABLE posts (title)",
]);
const sql = `ALTER TABLE posts ADD editor REFERENCES users (${IS_CONTROL ? "id" : "email"})`;
const argv = ["shell", "shop", "--migration", "--url", owner.url, sql];
const { status, stderr } = spawnSync(WAKEDB, argv, { env: {} });
const isExpectedExit = IS_CONTROL
  ? status === 0
  : status > 0 && stderr.includes("foreign key mismatch");
const { errors } = await runPipeline(owner, "shop", [
  "INSERT INTO posts (title) VALUES ('first')",
  "DELETE FROM users WHERE id = 1",
]);
const messages = errors.flatMap((error) => error?.message ?? []);
reportVerdict(
  !isExpectedExit || messages.length > 0,
  `exit code ${status}, ${stderr}; errors of later writes: ${messages}`,
);
