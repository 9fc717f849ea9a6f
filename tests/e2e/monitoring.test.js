import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

import { createDatabase, openClient } from "./support/api.js";
import { startCluster } from "./support/cluster.js";
import {
  findFreeAddress,
  REPOSITORY_ROOT,
  TestEnvironment,
  waitUntil,
} from "./support/processes.js";

const BINARY_DIRECTORY = join(REPOSITORY_ROOT, ".deps/prometheus/usr/bin");
const ALERTS_PATH = join(REPOSITORY_ROOT, "packaging/monitoring/alerts.yml");
const DASHBOARD_PATH = join(REPOSITORY_ROOT, "packaging/monitoring/dashboard.json");

function runPromtool(...args) {
  const { status, stdout, stderr, error } = spawnSync(join(BINARY_DIRECTORY, "promtool"), args);
  assert.equal(status, 0, error ?? `${stdout}${stderr}`);
}

const makeBuckets = (name, labels, fastCount) => [
  [`${name}_bucket`, `${labels}le="1"`, `0+${fastCount}x180`],
  [`${name}_bucket`, `${labels}le="5"`, "0+100x180"],
  [`${name}_bucket`, `${labels}le="+Inf"`, "0+100x180"],
];
const makeGauge = (name, failing, healthy, labels = "") => [
  [[name, labels, `${failing}+0x180`]],
  [[name, labels, `${healthy}+0x180`]],
];
const makeCounter = (name, labels = "") => [
  [[name, labels, "0+1x180"]],
  [[name, labels, "5+0x180"]],
];
// The series appears with the value 1, five minutes before the evaluation.
const makeFirstEvent = (name, labels = "") => [
  [[name, labels, "_x170 1+0x10"]],
  [[name, labels, "1+0x180"]],
];
const makeRatio = (failures, totals) =>
  [2, 0.5].map((percent) => [
    [...failures, `0+${percent}x180`],
    [...totals, "0+100x180"],
  ]);

// For each alert, the series that fire it and similar ones that must not.
const ALERT_CASES = {
  NodeDown: makeGauge("up", 0, 1),
  RegionDown: makeGauge("up", 0, 1),
  RegionFailedOver: makeGauge("wakedb_failover_primaries", 1, 0),
  NodeResigned: makeGauge("wakedb_resigned", 1, 0),
  RequestsRefused: makeRatio(["wakedb_request_refusals_total", ""], ["wakedb_requests_total", ""]),
  UnknownOutcomes: makeCounter("wakedb_request_errors_total", 'code="OUTCOME_UNKNOWN"'),
  ClockAhead: makeGauge("wakedb_clock_ahead", 1, 0),
  InternalErrors: makeFirstEvent("wakedb_request_errors_total", 'code="CORRUPT"'),
  DamagedLayers: makeFirstEvent("wakedb_layer_errors_total"),
  SandboxFaults: makeFirstEvent("wakedb_sql_traps_total", 'cause="fault"'),
  PrimaryFailures: makeCounter("wakedb_primary_failures_total"),
  JobsStalled: makeCounter("wakedb_job_step_failures_total"),
  BackupLagging: makeGauge("wakedb_backup_lag_seconds", 60, 2),
  CollectionStalled: makeCounter("wakedb_collection_failures_total"),
  StoreErrors: makeRatio(
    ["wakedb_store_requests_total", 'priority="query",outcome="timeout"'],
    ["wakedb_store_requests_total", 'priority="query",outcome="ok"'],
  ),
  SlowCommits: [95, 100].map((count) => makeBuckets("wakedb_log_slot_seconds", "", count)),
  SlowWakes: [95, 100].map((count) =>
    makeBuckets("wakedb_wake_phase_seconds", 'phase="claim",', count),
  ),
  HeartbeatFailures: makeCounter("wakedb_heartbeat_failures_total"),
  CredentialsNotRenewed: makeCounter("wakedb_credentials_renewal_failures_total"),
  RegionSaturated: makeGauge("wakedb_worker_utilization", 0.9, 0.7),
  ResourceExhausted: makeCounter("wakedb_refusals_total"),
  DiskCacheErrors: makeCounter("wakedb_disk_cache_errors_total"),
  PeerHandshakeFailures: makeCounter("wakedb_peer_handshake_failures_total"),
  CertificateExpiring: makeGauge("wakedb_certificate_expiry_timestamp_seconds", 86_400, 864_000),
};

test("each alert fires for its failure, and only for that", (context) => {
  runPromtool("check", "rules", "--lint-fatal", ALERTS_PATH);
  const rules = readFileSync(ALERTS_PATH, "utf8");
  assert.deepEqual(
    Array.from(rules.matchAll(/alert: Wakedb(\w+)/g), ([, name]) => name),
    Object.keys(ALERT_CASES),
  );
  const tests = Object.entries(ALERT_CASES).flatMap(([alert, cases]) =>
    cases.map((series, index) => ({
      interval: "30s",
      input_series: series.map(([name, labels, values]) => ({
        series: `${name}{job="wakedb",region="us",instance="a",${labels}}`,
        values,
      })),
      promql_expr_test: [
        {
          expr: `count(ALERTS{alertname="Wakedb${alert}",alertstate="firing"}) or vector(0)`,
          eval_time: "90m",
          exp_samples: [{ labels: "{}", value: 1 - index }],
        },
      ],
    })),
  );
  const path = join(new TestEnvironment(context).directory, "test.yml");
  writeFileSync(path, JSON.stringify({ rule_files: [ALERTS_PATH], tests }));
  runPromtool("test", "rules", path);

  // Many appear only after their failure, so no healthy cluster shows them.
  const sourceNames = execFileSync("grep", ["-rhoE", '"wakedb_\\w+"', "src"], {
    cwd: REPOSITORY_ROOT,
  }).toString();
  for (const [name] of rules.matchAll(/(?<!:)\bwakedb_\w+/g))
    assert.ok(sourceNames.includes(`"${name.replace(/_bucket$/, "")}"`), `no metric ${name}`);
});

test("each query of the dashboard has data from a running cluster", async (context) => {
  const { nodes } = await startCluster(context, "--regions=us,eu");
  const environment = new TestEnvironment(context);
  const targets = nodes.map(({ url, region }) => ({
    targets: [new URL(url).host],
    labels: { region },
  }));
  writeFileSync(
    join(environment.directory, "prometheus.yml"),
    JSON.stringify({
      global: { scrape_interval: "1s", evaluation_interval: "1s" },
      rule_files: [ALERTS_PATH],
      scrape_configs: [{ job_name: "wakedb", static_configs: targets }],
    }),
  );
  const address = await findFreeAddress();
  const fetchData = async (path) =>
    (await (await fetch(`http://${address}/api/v1/${path}`)).json()).data;
  await environment.startServer(
    [
      join(BINARY_DIRECTORY, "prometheus"),
      "--config.file=prometheus.yml",
      "--storage.tsdb.path=data",
      `--web.listen-address=${address}`,
    ],
    () => fetchData("rules"),
  );

  const queries = JSON.parse(readFileSync(DASHBOARD_PATH))
    .panels.flatMap((panel) => panel.targets)
    .map(({ expr }) => expr.replaceAll("$region", ".*").replaceAll("$__rate_interval", "5m"));
  const pendingQueries = new Set([...queries, "region:wakedb_worker_utilization:avg5m"]);
  let databaseCount = 0;
  await waitUntil("each query has a number", async () => {
    const name = `app-${databaseCount++}`;
    await createDatabase(nodes[0], name);
    const [writer, reader] = nodes.map((node) => openClient(context, node, name));
    await writer.execute("CREATE TABLE t (x)");
    await reader.execute("/*+ max_staleness_ms=1000 */ SELECT * FROM t");
    await writer.execute("INSERT INTO t VALUES (1)");
    await assert.rejects(createDatabase(nodes[0], name));
    // A fork's first read in another region misses the cache.
    await createDatabase(nodes[1], `${name}-fork`, { fork_from: { database: name } });
    await openClient(context, nodes[1], `${name}-fork`).execute("SELECT * FROM t");
    for (const query of pendingQueries) {
      const { result } = await fetchData(`query?query=${encodeURIComponent(query)}`);
      if (result.some(({ value }) => Number.isFinite(Number(value[1]))))
        pendingQueries.delete(query);
    }
    assert.deepEqual([...pendingQueries], []);
    return true;
  });
  const { groups } = await fetchData("rules");
  assert.deepEqual(
    groups.flatMap(({ rules }) => rules).filter(({ health }) => health === "err"),
    [],
  );
});

test("the log has the id that a response has", async (context) => {
  const cluster = await startCluster(
    context,
    ..."--regions=us --nodes-per-region=2 -- --slow-query-threshold=1us".split(" "),
  );
  const [first, second] = cluster.nodes;
  const ids = new Set();
  const expectLine = async (event, node, method, path, body) => {
    const response = await fetch(node.url + path, { method, body: JSON.stringify(body) });
    const id = response.headers.get("wakedb-request-id");
    assert.match(id, /^[0-9a-f]{16}$/);
    assert.ok(!ids.has(id) && ids.add(id));
    const pattern = new RegExp(`${event} .*request_id=${id}`);
    await waitUntil(`the log matches ${pattern}`, () => pattern.test(readFileSync(first.log)));
    return response.json();
  };
  const makePipeline = (sql, baton) => ({ baton, requests: [{ type: "execute", stmt: { sql } }] });
  await expectLine("audit", first, "PUT", "/admin/v1/databases/app", {});
  const path = "/db/app/v2/pipeline";
  const { baton } = await expectLine("slow_query", first, "POST", path, makePipeline("BEGIN"));
  await expectLine("slow_query", second, "POST", path, makePipeline("ROLLBACK", baton));

  await createDatabase(first, "limited", { max_requests_per_second: 1 });
  const body = JSON.stringify(makePipeline("SELECT * FROM sqlite_schema"));
  let response;
  do response = await fetch(`${first.url}/db/limited/v2/pipeline`, { method: "POST", body });
  while (response.ok);
  assert.equal(response.status, 429);
  const line = `request_unserved code=OVERLOADED .*${response.headers.get("wakedb-request-id")}`;
  await waitUntil(line, () => new RegExp(line).test(readFileSync(first.log)));
});
