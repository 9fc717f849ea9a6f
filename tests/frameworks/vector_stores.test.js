import assert from "node:assert/strict";
import { test } from "node:test";

import { createDatabase, getDatabaseUrl } from "../e2e/support/api.js";
import { startCluster } from "../e2e/support/cluster.js";
import { makeVector, VECTOR_STORES } from "./support/vector_stores.js";

const DIMENSION_COUNT = 384;
const VECTOR_COUNT = 100;

test("libSQL's vector stores", async (context) => {
  const [node] = (await startCluster(context, "--regions=us")).nodes;
  for (const [library, createStore] of Object.entries(VECTOR_STORES)) {
    await context.test(`${library} finds the nearest vectors in order`, async () => {
      await createDatabase(node, library);
      const store = await createStore(getDatabaseUrl(node, library), DIMENSION_COUNT);
      const ranks = Array.from({ length: VECTOR_COUNT }, (_, index) => (index * 37) % VECTOR_COUNT);
      const ids = await store.addVectors(
        ranks.map((rank) => makeVector(rank / VECTOR_COUNT, DIMENSION_COUNT)),
        ranks.map((rank) => ({ rank })),
      );
      const findRanks = async () =>
        (await store.findNearest(makeVector(0, DIMENSION_COUNT), 4)).map(({ rank }) => rank);
      assert.deepEqual(await findRanks(), [0, 1, 2, 3]);
      await store.deleteVector(ids[ranks.indexOf(1)]);
      await assert.rejects(store.addVectors([[1, 0]], [{}]), /dimension/);
      assert.deepEqual(await findRanks(), [0, 2, 3, 4]);
    });
  }
});
