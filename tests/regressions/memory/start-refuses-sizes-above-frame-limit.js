// A request or result that does not fit a peer frame cannot be forwarded, so such a limit must be refused at start.
// Bug id: lifecycle-05.
import { spawnSync } from "node:child_process";
import { WAKEDB, reportVerdict } from "../support/harness.js";

const checkSetting = (name, value) =>
  spawnSync(
    WAKEDB,
    [
      "serve",
      "--check-config",
      "--insecure-dev",
      "--store=s3://bucket",
      "--region=us",
      `--${name.replaceAll("_", "-")}=${value}`,
    ],
    { encoding: "utf8", env: { AWS_ACCESS_KEY_ID: "test", AWS_SECRET_ACCESS_KEY: "unchecked" } },
  );
const failures = [];
for (const name of ["max_request_bytes", "max_result_bytes"]) {
  const [accepted, refused] = ["63MiB", "64MiB"].map((value) => checkSetting(name, value));
  if (accepted.status !== 0) failures.push(`${name}=63MiB: ${accepted.stderr.trim()}`);
  if (refused.status === 0 || !refused.stderr.includes(`${name} must be at most 63 MiB`))
    failures.push(`${name}=64MiB: exit code ${refused.status} ${refused.stderr.trim()}`);
}
reportVerdict(failures.length > 0, `unexpected outcomes: [${failures}]`);
