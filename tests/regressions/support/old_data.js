// Data as releases 0.1.0 and 0.2.0 left it, without their binaries. See docs/testing.md, "Upgrades".
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { gunzipSync, gzipSync } from "node:zlib";
import { readBucket, replaceBucket } from "../../e2e/support/bucket.js";
import { getReleasePath, PROJECT_DIRECTORY, WAKEDB } from "./harness.js";

const FIXTURE_DIRECTORY = path.join(PROJECT_DIRECTORY, "tests/regressions/support/fixtures");
const FUNCTION_REVISION_OFFSET = 96;
const UNKNOWN_REVISION = 3;

/**
 * Fills the empty buckets of `cluster` from the fixture `name`, and returns the result of `writeData`.
 * That function is the fixture's source, and runs only with RECORD_FIXTURE=1 or `usesCurrentRelease`.
 * It gets node "a" of region "us", which runs `release` with `nodeOptions`.
 */
export async function loadFixture(
  cluster,
  name,
  writeData,
  { release = "0.2.0", usesCurrentRelease = false, ...nodeOptions } = {},
) {
  // The maximum, so that a fixture's restore points do not expire.
  cluster.settings = { retention_period: "87600h", ...cluster.settings };
  const fixturePath = path.join(FIXTURE_DIRECTORY, `${name}.json.gz`);
  const getBucketUrl = (region) => `${cluster.storeUrl}/bucket-${region}`;
  if (usesCurrentRelease || process.env.RECORD_FIXTURE === "1") {
    const binary = usesCurrentRelease ? WAKEDB : getReleasePath(release);
    const result = await writeData(await cluster.addNode("a", "us", { binary, ...nodeOptions }));
    for (const node of cluster.nodes) await cluster.stopNode(node);
    if (usesCurrentRelease) return result;
    const buckets = {};
    for (const region of cluster.regions) buckets[region] = await readBucket(getBucketUrl(region));
    fs.writeFileSync(fixturePath, gzipSync(JSON.stringify({ result, buckets })), { flag: "wx" });
  }
  const { result, buckets } = JSON.parse(gunzipSync(fs.readFileSync(fixturePath)));
  for (const region of cluster.regions) await replaceBucket(getBucketUrl(region), buckets[region]);
  return result;
}

/** Returns the path of a file that the `sqlite3` command has written with `statements`. */
export function writeSqliteFile(cluster, name, statements) {
  const filePath = path.join(cluster.directory, `${name}.source.db`);
  execFileSync("sqlite3", ["-bail", filePath], {
    input: `.dbconfig defensive off\n${[statements].flat().join(";\n")};`,
  });
  return filePath;
}

/** Statements that replace text in the stored schema, so its indexes differ from their definitions. */
export const buildSchemaEdit = (oldText, newText) => [
  "PRAGMA writable_schema = ON",
  `UPDATE sqlite_schema SET sql = replace(sql, '${oldText}', '${newText}')`,
];

/**
 * For data that is too large for a fixture. Creates a database whose computed indexes are stale
 * for the same reasons as after a commit of release 0.2.0: their function revision is unknown.
 */
export async function importWithStaleIndexes(cluster, node, name, statements) {
  const filePath = writeSqliteFile(cluster, name, statements);
  const descriptor = fs.openSync(filePath, "r+");
  fs.writeSync(descriptor, Buffer.of(UNKNOWN_REVISION), 0, 1, FUNCTION_REVISION_OFFSET);
  fs.closeSync(descriptor);
  const { exitCode, stderr } = await cluster.runCli(node, "import", name, filePath);
  if (exitCode !== 0) throw new Error(`the import of ${name} failed: ${stderr}`);
  fs.rmSync(filePath);
}
