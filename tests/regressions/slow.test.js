import { registerScripts } from "./support/runner.js";

// Whether these open bugs show depends on timing or on the machine.
const intermittentBugIds = ["ops-112", "sql-122"];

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
];

registerScripts(["slow", "open"], { longestScripts, intermittentBugIds });
