import assert from "node:assert/strict";
import { readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

import {
  REPOSITORY_ROOT,
  TestEnvironment,
  waitUntil,
  WAKEDB_PATH,
} from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

const BUILD_DIRECTORY = dirname(WAKEDB_PATH);

/** Returns the URL that the server logs with `event`. */
async function startServer(context, argv, event, variables) {
  const { logPath } = new TestEnvironment(context).startProcess(
    [...argv, "--listen=127.0.0.1:0", "--threads=2"],
    variables,
  );
  const findUrl = () => {
    const log = readFileSync(logPath, "utf8");
    return log.match(`${event} .*url=(\\S+)`)?.[1] ?? assert.fail(log);
  };
  await waitUntil(`the server logs ${event}`, findUrl);
  return findUrl();
}

/** Follows docs/deployment.md with the packaged configuration, then runs the main job. */
async function checkInstallation(cli, prefix, configPath) {
  cli.executable = join(prefix, "bin/wakedb");
  assert.ok(!cli.runProgram("ldd", [cli.executable]).includes(BUILD_DIRECTORY));
  cli.runWakedb("token generate-keys");
  cli.runProgram(
    "openssl",
    "req -x509 -newkey ed25519 -nodes -keyout tls-key.pem -out tls-certificate.pem -subj /CN=test -addext subjectAltName=IP:127.0.0.1".split(
      " ",
    ),
  );
  const config = readFileSync(configPath, "utf8").replaceAll("# tls_", "tls_");
  writeFileSync(configPath, config.replace(/\/(etc|var\/lib)\/wakedb/g, cli.directory));

  const storeUrl = await startServer(
    cli.context,
    [cli.executable, "store", "--data-dir=store", "--bucket=test"],
    "store_listening",
  );
  cli.options.env.WAKEDB_URL = await startServer(
    cli.context,
    [cli.executable, "serve", `--config=${configPath}`, "--peer-listen=127.0.0.1:0"],
    "node_started",
    {
      WAKEDB_STORE: `s3://test/cluster?endpoint=${storeUrl}`,
      WAKEDB_CA_FILE: "ignored",
      AWS_ACCESS_KEY_ID: "test",
      AWS_SECRET_ACCESS_KEY: "test",
    },
  );
  cli.expectFailure("db list", /certificate/);
  cli.options.env.WAKEDB_CA_FILE = "tls-certificate.pem";
  cli.expectFailure("db list", /UNAUTHENTICATED.*WAKEDB_TOKEN/);
  cli.options.env.WAKEDB_TOKEN = cli.runWakedb("token create --admin --all-databases").trim();

  cli.runWakedb("db create shop");
  cli.runWakedb("shell shop", "CREATE TABLE t (x); INSERT INTO t VALUES (42)");
  assert.equal(cli.runJson("db sleep shop --drop-cache").state, "sleeping");
  assert.deepEqual(cli.runJson("shell shop", "SELECT x FROM t"), [{ x: 42 }]);
}

test("the tarball needs only glibc and runs outside the checkout", async (context) => {
  const cli = new CommandLine(context);
  const tarball = cli.runProgram(join(REPOSITORY_ROOT, "packaging/build-tarball"), [
    BUILD_DIRECTORY,
    ".",
  ]);
  cli.runProgram("tar", ["-xf", tarball.trim(), "--strip-components=1"]);
  for (const [, name, path] of cli.runProgram("ldd", ["bin/wakedb"]).matchAll(/(\S+) => (.*)/g)) {
    if (!path.startsWith(cli.directory)) assert.match(name, /^lib(c|m|dl|pthread|rt)\.so/);
  }
  await checkInstallation(
    cli,
    cli.directory,
    join(cli.directory, "share/doc/wakedb/examples/wakedb.toml"),
  );
});

test("the extracted .deb runs outside the checkout", async (context) => {
  const cli = new CommandLine(context);
  cli.runProgram("cpack", ["--config", join(BUILD_DIRECTORY, "CPackConfig.cmake")]);
  const deb = readdirSync(cli.directory).find((name) => name.endsWith(".deb"));
  assert.match(cli.runProgram("dpkg-deb", ["--field", deb, "Depends"]), /libedit2.*libssl3/);
  cli.runProgram("dpkg-deb", ["--extract", deb, "."]);
  await checkInstallation(
    cli,
    join(cli.directory, "usr"),
    join(cli.directory, "etc/wakedb/wakedb.toml"),
  );
});
