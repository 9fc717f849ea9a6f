// Each function of VECTOR_STORES creates its library's table, and returns the same three operations.

import { LibSQLVectorStore } from "@langchain/community/vectorstores/libsql";
import { createClient } from "@libsql/client";
import { LibSQLVector } from "@mastra/libsql";

async function createMastraStore(url, dimension) {
  const store = new LibSQLVector({ connectionUrl: url });
  const indexName = "documents";
  await store.createIndex({ indexName, dimension });
  return {
    addVectors: (vectors, metadata) => store.upsert({ indexName, vectors, metadata }),
    deleteVector: (id) => store.deleteVector({ indexName, id }),
    findNearest: async (queryVector, topK) =>
      (await store.query({ indexName, queryVector, topK })).map(({ metadata }) => metadata),
  };
}

async function createLangChainStore(url, dimension) {
  const client = createClient({ url });
  await client.batch([
    `CREATE TABLE vectors (id INTEGER PRIMARY KEY, content TEXT, metadata TEXT, embedding F32_BLOB(${dimension}))`,
    "CREATE INDEX idx_vectors_embedding ON vectors (libsql_vector_idx(embedding))",
  ]);
  // The operations take vectors, so they need no embedding model.
  const store = new LibSQLVectorStore({}, { db: client });
  return {
    addVectors: (vectors, metadataList) =>
      store.addVectors(
        vectors,
        metadataList.map((metadata) => ({ pageContent: "", metadata })),
      ),
    deleteVector: (id) => store.delete({ ids: [id] }),
    findNearest: async (vector, count) =>
      (await store.similaritySearchVectorWithScore(vector, count)).map(([item]) => item.metadata),
  };
}

export const VECTOR_STORES = { Mastra: createMastraStore, LangChain: createLangChainStore };

/** Returns the vector whose cosine distance from that of angle 0 rises with `angle`, up to pi. */
export function makeVector(angle, length) {
  return Array.from({ length }, (_, index) => (index % 2 ? Math.sin(angle) : Math.cos(angle)));
}
