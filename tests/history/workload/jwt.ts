import { type KeyObject, sign } from "node:crypto";

/** Returns a JWT with `claims` and the current time as `iat`. */
export function signToken(privateKey: KeyObject, claims: object): string {
  const payload = [{ alg: "EdDSA" }, { ...claims, iat: Math.floor(Date.now() / 1000) }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${payload}.${sign(null, Buffer.from(payload), privateKey).toString("base64url")}`;
}
