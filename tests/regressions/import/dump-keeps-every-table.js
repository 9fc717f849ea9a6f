// Imports dumps of which SQLite discards one table. Each must be refused, or else have both tables.
// CONTROL=1 has one failed dump of both tables, and attaches a named database.
// Bug id: backup-13.
import { spawnSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import {
  IS_CONTROL,
  createTemporaryDirectory,
  reportVerdict,
  startCluster,
} from "../support/harness.js";
import { requireSql, runDbCommand } from "../support/backup_store.js";

const [node] = (await startCluster()).nodes;
const file = path.join(createTemporaryDirectory(), "source.db");
spawnSync("sqlite3", [
  file,
  "CREATE TABLE users (name); INSERT INTO users VALUES ('ada'); CREATE TABLE orders (total); INSERT INTO orders VALUES (5)",
]);
const dumpTable = (name) =>
  spawnSync("sqlite3", [file, `.dump ${name}`], { encoding: "utf8" }).stdout;
// The sqlite3 shell ends a dump with this line if it could not read everything.
const markAsFailed = (dump) => dump.replace(/COMMIT;\s*$/, "ROLLBACK; -- due to errors\n");
const dumps = {
  rollback: IS_CONTROL
    ? markAsFailed(dumpTable(""))
    : dumpTable("users") + markAsFailed(dumpTable("orders")),
  attach: `${dumpTable("users")}ATTACH '${IS_CONTROL ? ":memory:" : ""}' AS extra;\nCREATE TABLE extra.orders (total);\nINSERT INTO orders VALUES (5);\n`,
};
let lossCount = 0;
for (const [name, dump] of Object.entries(dumps)) {
  fs.writeFileSync(`${file}.sql`, dump);
  const result = runDbCommand(node, ["import", name, `${file}.sql`]);
  const tableNames =
    result.status === 0
      ? (await requireSql(node, name, "SELECT name FROM sqlite_schema")).rows[0].flat()
      : [];
  console.log(
    `${name}: exit code ${result.status}, tables ${JSON.stringify(tableNames)} ${result.stderr.replace(file, "source.db").trim()}`,
  );
  if (result.status === 0 && !tableNames.includes("orders")) ++lossCount;
}
reportVerdict(lossCount > 0, `${lossCount} of 2 imports succeeded without the table orders`);
