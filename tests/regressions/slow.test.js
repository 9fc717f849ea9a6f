import { registerScripts } from "./support/runner.js";

// Whether these open bugs show depends on timing or on the machine.
const intermittentBugIds = [
  "core-74",
  "core-80",
  "core-110",
  "core-111",
  "core-112",
  "core-114",
  "ops-112",
  "sql-122",
];

// Those above one minute, longest first. The list only orders them.
const longestScripts = [
  "memory/flush-of-wide-tail-finishes.slow.js",
  "purge/catalog-outage-is-retryable.slow.js",
  "store/recovery-follows-end-of-outage.slow.js",
  "failover/large-cluster-refreshes-peer-addresses.slow.js",
  "open/sql-122-replica-fetch-delays-primary-answer.js",
  "relocation/finishes-on-slow-link.slow.js",
  "overload/replica-warming-ends-with-request.slow.js",
  "open/core-111-inherited-delta-tails-exceed-memory-limit.js",
  "memory/transfers-release-memory.slow.js",
  "overload/one-database-spares-others.slow.js",
  "open/core-80-stalled-flushes-block-healthy-flushes.js",
  "memory/returning-columns-are-bounded.slow.js",
  "open/core-112-stalled-local-flushes-block-early-flushes.js",
  "upgrade/replica-of-old-primary-serves-indexed-reads.slow.js",
  "streams/steady-reader-gets-whole-result.slow.js",
  "streams/forwarded-cursor-reports-its-commit.slow.js",
  "overload/statement-proceeds-during-compaction.slow.js",
  "memory/concurrent-reads-get-429.slow.js",
  "upgrade/replica-cursor-requests-rebuild.slow.js",
  "memory/queries-survive-stalled-flushes.slow.js",
];

registerScripts(["slow", "open"], { longestScripts, intermittentBugIds });
