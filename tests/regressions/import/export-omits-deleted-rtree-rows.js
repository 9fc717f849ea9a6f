// An export has the ids of all rows of an R*Tree, and none of those that were deleted from its nodes.
// CONTROL=1 deletes no row.
// Bug id: sql-300.
import { IS_CONTROL, reportVerdict, startCluster } from "../support/harness.js";
import { createDatabase, runWithoutErrors } from "../support/sql_requests.js";

const ROW_COUNT = 3000;
// A node stores an id as eight big-endian bytes.
const FIRST_ID = 0x4d41524b00000000n;
const [node] = (await startCluster()).nodes;
await createDatabase(node, "map");
await runWithoutErrors(node, "map", [
  "CREATE VIRTUAL TABLE location USING rtree(id, min_x, max_x)",
  `WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n LIMIT ${ROW_COUNT})
   INSERT INTO location SELECT ${FIRST_ID} + i, i * 7919 % 1000, 1000 FROM n`,
  `DELETE FROM location WHERE (id - ${FIRST_ID}) % 3 != 0 AND ${!IS_CONTROL}`,
]);
const response = await fetch(`${node.url}/admin/v1/databases/map/export`);
const file = Buffer.from(await response.arrayBuffer());
let wrongCount = 0;
for (let index = 0; index < ROW_COUNT; index++) {
  const id = Buffer.alloc(8);
  id.writeBigUInt64BE(FIRST_ID + BigInt(index));
  if (file.includes(id) !== (IS_CONTROL || index % 3 === 0)) wrongCount++;
}
reportVerdict(wrongCount > 0, `deleted ids in the export, and missing ones: ${wrongCount}`);
