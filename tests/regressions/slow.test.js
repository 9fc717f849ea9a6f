import { registerScripts } from "./support/runner.js";

// Whether these open bugs show depends on timing or on the machine.
const intermittentBugIds = [
  "core-74",
  "core-80",
  "core-110",
  "core-111",
  "core-112",
  "core-114",
  "ops-49",
  "ops-112",
  "ops-141",
  "sql-122",
];

// Those above one minute, longest first. The list only orders them.
const longestScripts = [];

registerScripts(["slow", "open"], { longestScripts, intermittentBugIds });
