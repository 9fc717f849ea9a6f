# A node without a region's bucket created second databases

**Found by** the independent check of the operator's tools. A node that lacked the `region_store` entry of `eu` answered 404 for a database there, and created it again. The name then had two live manifests.

**Cause.** Stored objects name regions, and each node mapped them to buckets by its own table, unknown ones to the default bucket. It took the location hint's tombstone there for the database's.

**Fix.** `RegionRegistry` gives each bucket a random id, and records a region's bucket id in the default bucket before the region's first node or database. A node compares all records at start. A running node compares a region's record when a catalog entry or a relocation first names it, and answers 503 on a contradiction. That also keeps a node with an old table from unfreezing a committed relocation. A node with one bucket no longer takes a tombstone as proof of absence, because the cluster may have gained a bucket.

A bucket gets its id only after the check of conditional writes, so none is used unchecked, even if it has no node.

Rejected: a hash of the table in the handshake, because adding a region passes through differing tables, and endpoints may differ between nodes. Recording every entry at start was rejected too: one typo in an unused entry would keep all correct nodes from starting.

Nodes of 0.2.0 make no such check. A running node with an old table omits the new bucket from the list of deleted databases.

**Tests.** The two `ops-01` scripts in `tests/regressions`, and `RegionRegistryTest`.

**Cost.** Two new kinds of object. A few GETs at start, and up to 3 s if a bucket does not answer. Two GETs per region and process later. A region's first node needs the default bucket. With one bucket, the 404 of a deleted name takes 4 GETs instead of 1.
