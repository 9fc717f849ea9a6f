// After one failed request, the later queries of @wakedb/knex must succeed on a healthy cluster.
// CONTROL=1 omits each trigger.
// Bug id: client-38.
import { createDatabase, waitUntilServing } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, sleep, startCluster } from "../support/harness.js";
import { createKnex } from "../support/knex.js";

const TRIGGERS = {
  "a transaction that is idle for 6 s before COMMIT": (knex) =>
    knex.transaction(async (transaction) => {
      await transaction("orders").insert({ id: 1 });
      if (!IS_CONTROL) await sleep(6500);
    }),
  "a transaction that is idle for 6 s before a statement": (knex) =>
    knex.transaction(async (transaction) => {
      await transaction("orders").insert({ id: 1 });
      if (!IS_CONTROL) await sleep(6500);
      await transaction("orders").insert({ id: 2 });
    }),
  "a crash of the primary during an autocommit write": (knex, owner) => {
    if (!IS_CONTROL) {
      process.kill(owner.pid, "SIGSTOP");
      setTimeout(() => process.kill(owner.pid, "SIGKILL"), 200);
    }
    return knex("orders").insert({ id: 1 });
  },
};
const describeOutcome = (promise) =>
  promise.then(
    () => "ok",
    (error) => error.message.slice(0, 170),
  );
const failures = [];
async function runScenario(scheme, name, runTrigger) {
  const {
    owner,
    others: [entryNode],
  } = await createDatabase(await startCluster({ nodesPerRegion: 2 }), "shop", [
    "CREATE TABLE orders (id)",
  ]);
  const url = `${entryNode.url.replace("http", scheme)}/db/shop/`;
  const knex = createKnex(url);
  await knex("orders").insert({ id: 0 });
  const lines = [`${scheme}, ${name}: ${await describeOutcome(runTrigger(knex, owner))}`];
  await waitUntilServing(entryNode, "shop");
  let outcomes;
  for (let attemptIndex = 0; attemptIndex < 5; attemptIndex++, await sleep(200)) {
    outcomes = [
      await describeOutcome(knex("orders").select()),
      await describeOutcome(knex("orders").insert({ id: 3 })),
      await describeOutcome(knex.transaction(async (query) => query("orders").insert({ id: 4 }))),
    ];
  }
  console.log([...lines, ...outcomes].join("\n    "));
  if (outcomes.some((outcome) => outcome !== "ok")) failures.push(`${scheme}: ${name}`);
}
await Promise.all(
  ["ws", "http"].flatMap((scheme) =>
    Object.entries(TRIGGERS).map((entry) => runScenario(scheme, ...entry)),
  ),
);
reportVerdict(failures.length > 0, `Knex does not recover from: ${failures.join("; ") || "none"}`);
