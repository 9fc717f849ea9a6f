// Over HTTPS, a client's close_notify resets the age of a request that waits in a paused node. The
// node then runs an 11 s old write of a disconnected client, after that client's later write.
// CONTROL=1 closes the connection without close_notify, as over plain HTTP.
// Bug id: client-74.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import tls from "node:tls";
import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const [certificateFile, keyFile] = ["pem", "key"].map(
  (type) => `${cluster.directory}/node.${type}`,
);
const OPENSSL_ARGUMENTS =
  "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1";
execFileSync(
  "openssl",
  [...OPENSSL_ARGUMENTS.split(" "), "-keyout", keyFile, "-out", certificateFile],
  { stdio: "ignore" },
);
const owner = await cluster.addNode("owner", "us");
await cluster.requireAdmin(owner, "PUT", "/databases/shop", {});
await cluster.requireSql(owner, "shop", [
  "CREATE TABLE settings(value)",
  "INSERT INTO settings VALUES ('initial')",
]);
const tlsNode = await cluster.addNode("tls", "us", {
  settings: { tls_certificate_file: certificateFile, tls_private_key_file: keyFile },
  waitsForReadiness: false,
});
let socket;
await waitUntil(
  () => {
    socket = tls.connect(tlsNode.port, "127.0.0.1", { ca: fs.readFileSync(certificateFile) });
    return once(socket, "secureConnect").catch(() => false);
  },
  30000,
  "the node accepts TLS",
);
socket.on("error", () => {});
function sendStatement(sql) {
  const body = JSON.stringify({
    requests: [{ type: "execute", stmt: { sql } }, { type: "close" }],
  });
  socket.write(
    `POST /db/shop/v2/pipeline HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: ${body.length}\r\n\r\n${body}`,
  );
}
sendStatement("SELECT * FROM settings");
await once(socket, "data");

tlsNode.process.kill("SIGSTOP");
await sleep(100);
sendStatement("UPDATE settings SET value = 'abandoned'");
await sleep(11000);
if (IS_CONTROL) socket.destroy();
else socket.destroySoon();
await once(socket, "close");
await cluster.requireSql(owner, "shop", "UPDATE settings SET value = 'acknowledged'");
tlsNode.process.kill("SIGCONT");
await sleep(3000);
const [[[value]]] = (await cluster.requireSql(owner, "shop", "SELECT * FROM settings")).rows;
reportVerdict(value !== "acknowledged", `the final value is '${value}'`);
