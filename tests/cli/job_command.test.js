import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { CommandLine } from "./command_line.js";

test("job commands migrate, move, delete and purge the selected databases", async (context) => {
  const cli = await CommandLine.startWithCluster(context, "us,eu");
  for (const name of ["app-1", "app-2", "other"]) cli.runWakedb(`db create ${name}`);
  cli.runWakedb("shell app-2", "CREATE TABLE t (x)");
  writeFileSync(join(cli.directory, "add.sql"), "CREATE TABLE t (x); INSERT INTO t VALUES (1);");
  writeFileSync(join(cli.directory, "commit.sql"), "SELECT 1; COMMIT;");

  const migrate = "job migrate add-t add.sql --prefix app-";
  cli.expectFailure(migrate, /failed for 1 of 2 databases/);
  cli.runWakedb("shell app-2", "DROP TABLE t");
  const { id, state, done_count } = cli.runJson(migrate);
  assert.deepEqual([state, done_count], ["succeeded", 2]);
  assert.equal(cli.runJson(`job cancel ${id}`).state, "succeeded");
  assert.match(cli.runWakedb("shell app-1", "SELECT 'rows=' || count(*) FROM t"), /rows=1/);
  cli.expectFailure("job migrate m commit.sql --prefix app-", /one transaction/);

  cli.expectFailure("job patch --prefix app-", /at least one setting/);
  cli.expectFailure("job patch --prefix app- --move-to mars", /has no node/);
  cli.runWakedb("job patch --prefix app-2 --move-to eu --max-size 1GiB");
  assert.equal(cli.runJson("db show app-2").max_size_bytes, 2 ** 30);

  cli.expectFailure("job delete --yes", /selector needs/);
  // The trailing space passes an empty prefix.
  cli.expectFailure("job delete --region eu --yes --prefix ", /empty/);
  cli.expectFailure("job delete --region eu", /--yes/);
  assert.deepEqual(cli.runJson("job delete --region eu --dry-run").databases, ["app-2"]);
  assert.equal(cli.runJson("job delete --region eu --yes").done_count, 1);

  const purge = cli.runJson("job purge --prefix app- --yes");
  assert.deepEqual([purge.phase, purge.done_count], ["waiting_for_purges", 2]);
  assert.deepEqual(
    cli.runJson("db list").map(({ name }) => name),
    ["other"],
  );
  assert.deepEqual(cli.runJson("db list-deleted"), []);
  const running = cli.runJson("job list");
  assert.equal(running.length, 3);
  cli.expectFailure(`job cancel ${running.find((job) => job.database).id}`, /cannot be cancelled/);
  cli.runWakedb(`job cancel ${purge.id}`);
  cli.expectFailure(`job show ${purge.id} --wait`, /was cancelled/);
});
