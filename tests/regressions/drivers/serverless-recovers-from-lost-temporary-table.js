// After a stream with a temporary table expires, every statement of its `@tursodatabase/serverless`
// connection fails, because each error arrives in a 200 with a baton that cannot resume.
// Bug id: client-25.
import { createDatabase } from "../support/client_helpers.js";
import {
  IS_CONTROL,
  reportVerdict,
  requirePackage,
  sleep,
  startCluster,
} from "../support/harness.js";

const cluster = await startCluster({ nodeFlags: ["--stream-idle-timeout=1s"] });
const { owner } = await createDatabase(cluster, "app", ["CREATE TABLE items (value)"]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${owner.url}/db/app/`,
});
if (!IS_CONTROL) await connection.exec("CREATE TEMP TABLE staging (value)");
await sleep(2500);
let failureCount = 0;
for (let index = 0; index < 5; index++) {
  try {
    await connection.all("SELECT count(*) FROM items");
  } catch (error) {
    console.log(error.message);
    failureCount++;
    await connection.exec("ROLLBACK").catch(() => {});
  }
}
reportVerdict(failureCount > 1, `${failureCount} of 5 reads failed, expected at most 1`);
