// A plain HTTP proxy sends an RFC 7239 header whose host contains "https". The stream's URL must still have http.
// CONTROL=1 has another host in that header.
// Bug id: client-507.
import { startHaproxy } from "../support/client_haproxy.js";
import { createDatabase } from "../support/client_helpers.js";
import { IS_CONTROL, reportVerdict, requirePackage, startCluster } from "../support/harness.js";

const { owner } = await createDatabase(
  await startCluster({ nodeFlags: ["--public-url=http://*"] }),
  "app",
  "SELECT 1",
);
const header = `for=127.0.0.1;host=${IS_CONTROL ? "webserver" : "httpserver"}.internal;proto=http`;
const proxy = await startHaproxy([owner], [], [`http-request set-header Forwarded "${header}"`]);
const connection = requirePackage("@tursodatabase/serverless").connect({
  url: `${proxy.url}/db/app/`,
});
const errors = [];
for (let index = 0; index < 3; index++)
  await connection
    .all("SELECT 1")
    .catch((error) => errors.push(error.cause?.code ?? error.message));
reportVerdict(errors.length > 0, `${errors.length} of 3 queries failed ${errors[0] ?? ""}`);
