import assert from "node:assert/strict";
import { test } from "node:test";

import { ValidationError } from "payload";

import { createDatabase, getDatabaseUrl } from "../e2e/support/api.js";
import { startCluster } from "../e2e/support/cluster.js";
import { startPayload } from "./support/payload.js";

const collection = "pages";

test("Payload recognizes a unique violation only with extended-error-codes", async (context) => {
  const [node] = (await startCluster(context, "--regions=us")).nodes;
  async function createDuplicate(databaseName, urlOption) {
    await createDatabase(node, databaseName);
    const payload = await startPayload(context, getDatabaseUrl(node, databaseName) + urlOption);
    const { id } = await payload.create({ collection, data: { slug: "home" } });
    await payload.update({ collection, id, data: { sections: [{ text: "a" }, { text: "b" }] } });
    const error = await payload
      .create({ collection, data: { slug: "home" } })
      .catch((caught) => caught);
    const { docs } = await payload.find({ collection });
    assert.deepEqual(
      docs.map(({ sections }) => sections.map(({ text }) => text)),
      [["a", "b"]],
    );
    return error;
  }

  const validationError = await createDuplicate("extended", "extended-error-codes/");
  assert.ok(validationError instanceof ValidationError, validationError);
  assert.equal(validationError.data.errors[0].path, "slug");
  assert.equal((await createDuplicate("plain", "")).cause.code, "SQLITE_CONSTRAINT");
});
