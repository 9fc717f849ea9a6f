// Three ALTER COLUMN statements whose effect `UPDATE t SET c = c` does not check. Each must be refused or leave a consistent database.
// CONTROL=1 uses variants that refer to the assigned columns, or keep the collation.
// Bug id: user-05.
import {
  IS_CONTROL,
  reportVerdict,
  runPipeline,
  sendAdmin,
  startCluster,
} from "../support/harness.js";

const CASES = {
  check: [
    ["CREATE TABLE trip (seat_count INTEGER, note TEXT)", "INSERT INTO trip VALUES (0, 'full')"],
    `ALTER TABLE trip ALTER COLUMN note TO note TEXT CHECK (seat_count > 0${IS_CONTROL ? " AND note NOTNULL" : ""})`,
  ],
  generated: [
    [
      "CREATE TABLE item (name TEXT, version INTEGER AS (1) STORED)",
      "CREATE INDEX item_version ON item (version)",
      "INSERT INTO item VALUES ('bolt')",
    ],
    `ALTER TABLE item ALTER COLUMN version TO version INTEGER AS (${IS_CONTROL ? "length(name)" : "2"}) STORED`,
  ],
  parent: [
    [
      "CREATE TABLE tag (name TEXT COLLATE NOCASE UNIQUE)",
      "CREATE TABLE link (tag TEXT REFERENCES tag (name))",
      "INSERT INTO tag VALUES ('news')",
      "INSERT INTO link VALUES ('NEWS')",
    ],
    `ALTER TABLE tag ALTER COLUMN name TO name TEXT ${IS_CONTROL ? "COLLATE NOCASE " : ""}NOT NULL UNIQUE`,
  ],
};

const [node] = (await startCluster()).nodes;
const failures = [];
for (const [name, [setupStatements, alteration]] of Object.entries(CASES)) {
  await sendAdmin(node, "PUT", `/databases/${name}`);
  const setup = await runPipeline(node, name, setupStatements);
  if (setup.status !== 200 || setup.errors.some(Boolean))
    throw new Error(`setup of ${name} failed: ${setup.text}`);
  const response = await runPipeline(node, name, [
    alteration,
    "PRAGMA integrity_check",
    "PRAGMA foreign_key_check",
  ]);
  if (response.status !== 200)
    throw new Error(`${name} got status ${response.status}: ${response.text}`);
  const [, [[integrity]], violations] = response.rows;
  if (integrity !== "ok") failures.push(`${name}: ${integrity}`);
  if (violations.length > 0) failures.push(`${name}: ${violations.length} foreign key violation`);
}
reportVerdict(failures.length > 0, failures.join("; ") || "all three databases are consistent");
