// docs/authentication.md, "Rotation": the old key (raw, in base64url) and the new key (PEM) are concatenated.
// CONTROL=1 repeats --jwt-public-key-file instead.
// Bug id: ops-06.
import crypto from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { IS_CONTROL, reportVerdict } from "../support/harness.js";
import { ManualCluster } from "../support/ops_cluster.js";

const cluster = await ManualCluster.start({ usesAuthentication: true });
const oldKeys = crypto.generateKeyPairSync("ed25519");
const [oldKeyPath, bothKeysPath] = ["old.key", "both.key"].map((name) =>
  path.join(cluster.directory, name),
);
const newKeyPath = path.join(cluster.keyDirectory, "jwt-public.pem");
fs.writeFileSync(oldKeyPath, `${oldKeys.publicKey.export({ format: "jwk" }).x}\n`);
fs.writeFileSync(
  bothKeysPath,
  fs.readFileSync(oldKeyPath, "utf8") + fs.readFileSync(newKeyPath, "utf8"),
);

let node;
try {
  node = await cluster.addNode("us-1", "us", {
    settings: { jwt_public_key_file: IS_CONTROL ? [oldKeyPath, newKeyPath] : bothKeysPath },
  });
} catch (error) {
  if (IS_CONTROL || !error.message.includes("both.key")) throw error;
  reportVerdict(false, `the node refuses the file: ${error.message}`);
}
await cluster.requireAdmin(node, "PUT", "/databases/shop", {});
const response = await cluster.runSql(node, "shop", "SELECT 1", {
  authToken: cluster.signToken({ id: "shop" }, oldKeys.privateKey),
});
reportVerdict(
  response.status !== 200,
  `a token of the old key gets ${response.status} ${response.status === 200 ? "" : response.text}`,
);
