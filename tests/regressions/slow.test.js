import { registerScripts } from "./support/runner.js";

// Whether these open bugs show depends on timing or on the machine.
const intermittentBugIds = [
  "R5",
  "R9",
  "cache-505",
  "cache-506",
  "cache-507",
  "check-723",
  "core-16",
  "core-503",
  "core-505",
  "core-506",
  "fleet-502",
  "fleet-504",
  "fleet-506",
  "fleet-508",
  "fleet-513",
  "fleet-518",
  "lead-510",
  "ops-112",
  "ops-49",
  "ops-70",
  "sql-122",
  "txn-511",
  "user-505",
];

// Those above one minute, longest first. The list only orders them.
const longestScripts = [
  "memory/flush-of-wide-tail-finishes.slow.js",
  "store/recovery-follows-end-of-outage.slow.js",
  "failover/large-cluster-refreshes-peer-addresses.slow.js",
  "open/sql-122-replica-fetch-delays-primary-answer.js",
  "relocation/finishes-on-slow-link.slow.js",
  "overload/replica-warming-ends-with-request.slow.js",
  "memory/inherited-delta-tails-fit-limit.slow.js",
  "memory/transfers-release-memory.slow.js",
  "overload/one-database-spares-others.slow.js",
  "memory/returning-columns-are-bounded.slow.js",
  "upgrade/replica-of-old-primary-serves-indexed-reads.slow.js",
  "streams/steady-reader-gets-whole-result.slow.js",
  "streams/forwarded-cursor-reports-its-commit.slow.js",
  "overload/statement-proceeds-during-compaction.slow.js",
  "memory/concurrent-reads-get-429.slow.js",
  "upgrade/replica-cursor-requests-rebuild.slow.js",
  "memory/queries-survive-stalled-flushes.slow.js",
  "open/core-506-busy-database-is-never-handed-back.js",
  "open/fleet-502-job-stays-in-cut-off-region.js",
  "open/fleet-513-store-denial-cancels-expiry.js",
  "open/fleet-504-one-cut-off-node-stops-all-expiry.js",
  "open/backup-505-fork-of-relocated-fork-blocks-purge-forever.js",
  "open/fleet-501-evacuation-job-fails-for-cut-off-region.js",
];

// `make test-manual` sets SUITE.
const suiteNames = process.env.SUITE === "manual" ? ["manual"] : ["slow", "open"];
registerScripts(suiteNames, { longestScripts, intermittentBugIds });
