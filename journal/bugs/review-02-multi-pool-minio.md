# A takeover lost a write on MinIO with two server pools

**Found by** the independent review of other systems' bugs. A segment and the seal of its slot both got 200.

**Cause.** MinIO evaluates a condition within one pool, which it chooses at random for a new key. The check at start sent its requests in sequence, so it accepted that store.

**Fix.** The check also sends four concurrent create-only PUTs to each of 32 keys, and refuses the store if two succeed. With two equal pools, two PUTs already collide on a quarter of the keys. No client can fence on such a store, so refusal is the only remedy. The check is statistical: it can miss a pool with little free space, and it sees a pool that is added later only at the next start.

**Tests.** `review-02` in `tests/regressions/slow`. Its control shows that one pool is accepted.

**Cost.** 128 PUTs and 32 DELETEs per checked bucket at each start.
