import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase } from "../e2e/support/api.js";
import { startCluster } from "../e2e/support/cluster.js";
import { waitUntil } from "../e2e/support/processes.js";
import { CommandLine } from "./command_line.js";

test("backup commands list, restore and erase the backups of `wakedb dev --backup`", async (context) => {
  const [node] = (await startCluster(context, "--regions=us", "--backup")).nodes;
  const cli = new CommandLine(context, { WAKEDB_URL: node.url });
  await createDatabase(node, "excluded", { backup: false });
  const { id } = await createDatabase(node, "shop", { labels: { plan: "free" } });
  cli.runWakedb("shell shop", "CREATE TABLE t (x); INSERT INTO t VALUES (1);");
  const firstCommit = cli.runJson("db show shop").token;
  const timestamp = new Date(Date.now() + 1).toISOString();
  cli.runWakedb("shell shop", "INSERT INTO t VALUES (2)");
  const { token } = cli.runJson("db show shop");
  await waitUntil("the backup", () => cli.runJson("db show shop").backup_status.token === token);
  assert.match(cli.runWakedb("db show shop"), /backup_lag_ms +0/);
  assert.equal(cli.runJson("db show excluded").backup_status.state, "disabled");
  assert.deepEqual(
    cli.runJson("backup list").map((backup) => [backup.name, backup.id, backup.state]),
    [["shop", id, "active"]],
  );

  assert.match(cli.runWakedb("backup restore shop --new-name last"), new RegExp(token));
  assert.match(cli.runWakedb("shell last", "SELECT 'rows=' || count(*) FROM t"), /rows=2/);
  const first = cli.runJson(`backup restore shop --new-name first --timestamp ${timestamp}`);
  assert.deepEqual([first.restored_token, first.labels], [firstCommit, { plan: "free" }]);

  cli.expectFailure("backup restore shop", /already exists/);
  cli.expectFailure("backup restore excluded --new-name x", /no backup of database excluded/);
  cli.expectFailure(`backup restore last --new-name x --id ${id}`, /no backup of database last/);
  for (const [body, message] of [
    [{ from_backup: {} }, /needs "database"/],
    [{ from_backup: { database: "a/b" } }, /database name/],
    [{ from_backup: { database: "shop", token } }, /unknown field/],
    [{ from_backup: { database: "shop" }, fork_from: { database: "shop" } }, /at most one/],
  ])
    await assert.rejects(createDatabase(node, "x", body), { status: 400, message });

  cli.expectFailure(`backup delete shop --id ${id} --yes`, /is live/);
  cli.runWakedb("db delete shop --yes");
  cli.expectFailure(`backup delete shop --id ${id}`, /--yes/);
  cli.runWakedb(`backup delete shop --id ${id} --yes`);
  assert.deepEqual(cli.runJson("backup list shop"), []);
});
