import assert from "node:assert/strict";

/** Returns the base64 content of each object of a small local bucket, by key. */
export async function readBucket(bucketUrl) {
  const listing = await (await fetch(`${bucketUrl}?list-type=2`)).text();
  assert.match(listing, /<IsTruncated>false/);
  const objects = {};
  for (const [, key] of listing.matchAll(/<Key>(.*?)<\/Key>/g)) {
    const response = await fetch(`${bucketUrl}/${key}`);
    objects[key] = Buffer.from(await response.arrayBuffer()).toString("base64");
  }
  return objects;
}

/** Replaces the bucket's content with `objects`, a result of readBucket(). */
export async function replaceBucket(bucketUrl, objects) {
  for (const key of Object.keys(await readBucket(bucketUrl))) {
    assert.ok((await fetch(`${bucketUrl}/${key}`, { method: "DELETE" })).ok);
  }
  for (const [key, encodedBytes] of Object.entries(objects)) {
    const body = Buffer.from(encodedBytes, "base64");
    assert.ok((await fetch(`${bucketUrl}/${key}`, { method: "PUT", body })).ok);
  }
}
