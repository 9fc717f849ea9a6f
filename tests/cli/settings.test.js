import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { CommandLine } from "./command_line.js";

test("db commands set, select by and enforce a database's settings", async (context) => {
  const cli = await CommandLine.startWithCluster(context, "us,eu");
  const listNames = (command) => cli.runJson(command).map(({ name }) => name);
  const created = cli.runJson(
    "db create --label team=a --label plan=free app-1 --region us --allowed-regions us " +
      "--idle-timeout 5m --retention-period 168h --max-requests-per-second 900 --no-backup",
  );
  assert.deepEqual(
    [created.labels, created.allowed_regions, created.idle_timeout_ms, created.retention_period_ms],
    [{ plan: "free", team: "a" }, ["us"], 300_000, 604_800_000],
  );
  assert.deepEqual([created.max_requests_per_second, created.backup], [900, false]);
  cli.runWakedb("db create app-2 --region eu --label team=b");
  cli.expectFailure("db move app-1 eu", /not in its allowed_regions/);
  cli.expectFailure("db update app-1 --idle-timeout 5", /--idle-timeout/);
  cli.expectFailure("db update app-1 --label team", /KEY=VALUE/);
  cli.expectFailure("job delete --label team=b --label team=a", /key 'team' is repeated/);
  assert.deepEqual(listNames("db list --label team=b"), ["app-2"]);
  assert.deepEqual(listNames("db list --prefix app- --region us"), ["app-1"]);
  assert.match(cli.runWakedb("db show app-1"), /labels +\{"plan":"free","team":"a"\}/);

  cli.runWakedb("shell app-1", "CREATE TABLE t (x); INSERT INTO t VALUES (1), (2);");
  cli.runWakedb("job patch --label team=a --read-only --delete-protection --set-label team=c");
  cli.expectFailure("db delete app-1 --yes", /has delete_protection/);
  assert.equal(cli.runJson("db show app-1").read_only, true);
  const reset = cli.runJson("db update app-1 --no-read-only --allowed-regions all");
  assert.deepEqual([reset.read_only, reset.allowed_regions], [false, null]);

  cli.runWakedb(`db update app-1 --no-delete-protection --expires-at ${new Date().toISOString()}`);
  while (listNames("db list-deleted").length === 0) await sleep(200);
  // The month can end during the test.
  const months = new Set([Date.now() - 600_000, Date.now()].map(formatMonth));
  const entries = [...months].flatMap((month) =>
    cli.runJson(`db usage --label team=c --month ${month}`),
  );
  assert.ok(entries.every(({ name, deleted_at }) => name === "app-1" && deleted_at !== null));
  assert.equal(
    entries.reduce((sum, { usage }) => sum + usage.rows_written, 0),
    2,
  );
  assert.match(cli.runWakedb("db usage"), /NAME +DELETED_AT +REQUESTS/);
});

function formatMonth(time) {
  return new Date(time).toISOString().slice(0, 7);
}
