// `wakedb db import` must import a dump whose statements cross a multiple of 128 KiB.
// CONTROL=1 makes each statement smaller than 128 KiB.
// Bug id: client-36.
import { spawnSync } from "node:child_process";

import { IS_CONTROL, reportVerdict, startCluster, WAKEDB } from "../support/harness.js";

const SLICE_BYTES = 128 * 1024;
const [node] = (await startCluster()).nodes;
const statementBytes = IS_CONTROL ? SLICE_BYTES - 100 : SLICE_BYTES + 2;
const rows = Array.from({ length: IS_CONTROL ? 1000 : 20000 }, (_, index) => `(${index})`);
const statements = {
  // As `sqlite3 .dump` writes a row with a large text.
  row: `${"INSERT INTO items VALUES('".padEnd(statementBytes - 3, "x")}');`,
  cte: `WITH source AS (VALUES ${rows}) INSERT INTO items SELECT * FROM source;`,
};
const failures = [];
for (const [name, statement] of Object.entries(statements)) {
  const { status, signal } = spawnSync(WAKEDB, ["db", "import", name, "-", "--url", node.url], {
    input: `BEGIN TRANSACTION;\nCREATE TABLE items(value);\n${statement}\nCOMMIT;\n`,
  });
  if (status !== 0) failures.push(`${name}: ${signal ?? status}`);
}
reportVerdict(failures.length > 0, `failed imports: [${failures}]`);
