// A node replaces its valid TLS certificate with an expired one. It needs the openssl program.
// CONTROL=1 installs a valid certificate.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import tls from "node:tls";

import { IS_CONTROL, reportVerdict, sleep, waitUntil } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start();
const resolvePath = (fileName) => path.join(cluster.directory, fileName);
const runOpenssl = (argumentText) =>
  execFileSync("openssl", argumentText.split(" "), { cwd: cluster.directory, stdio: "pipe" });
const KEY_OPTIONS = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes";
runOpenssl(`req -x509 ${KEY_OPTIONS} -keyout ca.key -out ca.pem -subj /CN=ca -days 2`);
runOpenssl(`req ${KEY_OPTIONS} -keyout node.key -out node.csr -subj /CN=node`);
fs.writeFileSync(resolvePath("extensions"), "subjectAltName=IP:127.0.0.1");
const issueCertificate = (fileName, dayCount) =>
  runOpenssl(
    `x509 -req -in node.csr -CA ca.pem -CAkey ca.key -out ${fileName} -days ${dayCount} -extfile extensions`,
  );
issueCertificate("node.pem", 1);
issueCertificate("next.pem", IS_CONTROL ? 1 : 0);

const settings = {
  tls_certificate_file: resolvePath("node.pem"),
  tls_private_key_file: resolvePath("node.key"),
};
const node = await cluster.addNode("us-1", "us", { settings, waitsForReadiness: false });
const connectClient = () =>
  new Promise((resolve) => {
    const socket = tls.connect(
      { host: "127.0.0.1", port: node.port, ca: fs.readFileSync(resolvePath("ca.pem")) },
      () => (socket.destroy(), resolve("ok")),
    );
    socket.on("error", (error) => resolve(error.code));
  });
await waitUntil(async () => (await connectClient()) === "ok", 30000, "the node accepts TLS");
await sleep(2000);
fs.renameSync(resolvePath("next.pem"), resolvePath("node.pem"));
await sleep(5000);
const outcome = await connectClient();
reportVerdict(
  outcome !== "ok",
  `a new connection got ${outcome}; the log has ${fs.readFileSync(node.log, "utf8").match(/tls_reload\w+/g)}`,
);
