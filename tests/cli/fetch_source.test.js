import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";

import { REPOSITORY_ROOT, TestEnvironment } from "../e2e/support/processes.js";

// A copy of the script pins a small tree. Its apt offers no package, and its URL is on loopback.
test("SQLite's source comes from its URL if Debian lacks it, and is verified", async (context) => {
  const { directory } = new TestEnvironment(context);
  const resolvePath = (name) => join(directory, name);
  const runShell = (command) => execFileSync("bash", ["-ec", command], { cwd: directory });
  const server = createServer((request, response) => {
    const path = resolvePath(request.url);
    if (!fs.existsSync(path)) return response.writeHead(404).end();
    response.end(fs.readFileSync(path));
  }).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const baseUrl = `http://127.0.0.1:${server.address().port}`;

  fs.copyFileSync(join(REPOSITORY_ROOT, "scripts/fetch-source"), resolvePath("fetch-source"));
  runShell(`
    mkdir -p bin tree/src; ln -s /bin/true bin/apt-get; ln -s /bin/true bin/apt-cache
    cd tree; echo 'F src/main.c 00' >manifest; touch manifest.tags manifest.uuid unlisted
    echo original >src/main.c
    checksum=$(sha256sum manifest manifest.tags manifest.uuid src/main.c | sha256sum)
    cd ..
    echo "sqlite_version=1.2.3 sqlite_url=${baseUrl}/valid.zip sqlite_checksum=\${checksum% *}" >source-versions
    zip -qr valid.zip tree
    zip -qr incomplete.zip tree -x tree/src/main.c
    echo changed >tree/src/main.c; zip -qr changed.zip tree`);
  const fetchSource = (variables) =>
    promisify(execFile)("./fetch-source", ["sqlite", "output"], {
      cwd: directory,
      env: { PATH: `${resolvePath("bin")}:${process.env.PATH}`, ...variables },
    });

  for (const [variables, expectedError] of [
    [{ SQLITE_SOURCE_URL: `${baseUrl}/changed.zip` }, /changed.zip is not SQLite 1.2.3/],
    [{ SQLITE_SOURCE_URL: `${baseUrl}/incomplete.zip` }, /incomplete.zip lacks files/],
    [{ SQLITE_SOURCE_URL: `${baseUrl}/absent.zip` }, /cannot get .*absent.zip/],
    [{ SQLITE_SOURCE_URL: `${baseUrl}/source-versions` }, /cannot get .*source-versions/],
    [{ SQLITE_SOURCE_DIRECTORY: "tree" }, /tree is not SQLite 1.2.3/],
  ]) {
    await assert.rejects(fetchSource(variables), expectedError);
    assert.deepEqual(fs.readdirSync(resolvePath("output")), []);
  }
  await fetchSource({});
  assert.equal(fs.readFileSync(resolvePath("output/src/main.c"), "utf8"), "original\n");
  assert.ok(!fs.existsSync(resolvePath("output/unlisted")));
});
