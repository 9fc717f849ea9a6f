// B5, F1: a bounded read after a failed COMMIT of the same request uses the old snapshot. CONTROL=1 omits the COMMIT.
// Bug id: client-92.
import { createDatabase, runStatements } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, runPipeline, sleep, startCluster } from "../support/harness.js";

const READ = "/*+ max_staleness_ms=100 */ SELECT count(*) FROM event";
const { owner } = await createDatabase(await startCluster(), "shop", "CREATE TABLE event(a)");
const setup = [
  "CREATE TEMP TABLE staged(id INTEGER PRIMARY KEY, parent REFERENCES staged DEFERRABLE INITIALLY DEFERRED)",
  "BEGIN",
  READ,
];
const failures = [];
for (const earlierReads of [[], ["SELECT * FROM event"], [READ.replace("100", "900000")]]) {
  const first = await runPipeline(owner, "shop", setup, { keepOpen: true });
  const { baton } = await runPipeline(owner, "shop", "INSERT INTO staged VALUES (1, 2)", {
    baton: first.baton,
    keepOpen: true,
  });
  await runStatements(owner, "shop", "INSERT INTO event VALUES (1)");
  await sleep(1000);
  const { status, rows, json } = await runPipeline(
    owner,
    "shop",
    IS_CONTROL ? READ : [...earlierReads, "COMMIT", READ],
    { baton },
  );
  if (status !== 400 || !json.message.includes("snapshot of the open transaction"))
    failures.push(
      `after [${earlierReads}]: status ${status}, ${json?.message ?? `count ${rows.at(-2)}`}`,
    );
}
reportVerdict(failures.length > 0, failures.join("; ") || "each stale read was refused");
