// Opens the buckets that each release wrote. See store_fixtures/README.md.

import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { gunzipSync, gzipSync } from "node:zlib";

import { REPOSITORY_ROOT, WAKEDB_PATH } from "./support/processes.js";
import { checkFixture, createFixture } from "./support/store_fixture.js";

const FIXTURE_DIRECTORY = join(REPOSITORY_ROOT, "tests/e2e/store_fixtures");
const FORMAT_LEVEL = 5;

test("opens buckets that were just written", async (context) => {
  const fixture = await createFixture(context, resolve(process.env.FIXTURE_WAKEDB ?? WAKEDB_PATH));
  await checkFixture(context, WAKEDB_PATH, FORMAT_LEVEL, fixture);
  if (process.env.NEW_STORE_FIXTURE) {
    const path = join(FIXTURE_DIRECTORY, `${process.env.NEW_STORE_FIXTURE}.json.gz`);
    writeFileSync(path, gzipSync(JSON.stringify(fixture, null, 1)), { flag: "wx" });
  }
});

for (const fileName of readdirSync(FIXTURE_DIRECTORY).filter((name) => name.endsWith(".gz"))) {
  test(`opens the buckets in ${fileName}`, (context) =>
    checkFixture(
      context,
      WAKEDB_PATH,
      FORMAT_LEVEL,
      JSON.parse(gunzipSync(readFileSync(join(FIXTURE_DIRECTORY, fileName)))),
    ));
}
