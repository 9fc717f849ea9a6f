# The index for listings

## Problem

A listing or a job's selection read every manifest from one node, across regions: 15 s for 10,240 databases ([measurement](fleet-jobs.md)). A filter by region or label saved nothing.

## Options

A wake, sleep or commit must make no further request, and an index that is wrong must never hide a database.

| Option | Why not |
|---|---|
| Region and labels in the catalog's entry | A LIST does not return them, so it is still one GET per name. |
| LIST each bucket's manifests, and cache them by ETag | A bucket also has hints and tombstones for the names of other regions, each sleep changes the ETag, and the first listing of each node reads everything. |
| One key per label, before the name | The fastest for a rare label, but a creation writes up to 16 objects, and results are wrong until a backfill has finished. |
| **One empty object per name, whose key has the region and the labels' hashes** | Chosen. One LIST covers 1,000 names, a creation makes one more PUT, and a name without a marker is simply read. |

The marker also says in which region to read the manifest, so a node there reads it. Pages are read ahead of the client.

## What the model found

`specs/listing_index.pml` (6,012,084 states, complete) refuted the first design, in which a listing deleted every marker that disagreed with the manifest:

- The LISTs of one listing are not atomic, so it could see neither a new marker nor the deleted one that it replaced.
- A delayed deletion could remove a marker that another listing had since relied on.

A listing now keeps the newest base marker, and deletes only older ones, after an hour. Removing any of the model's four rules violates the invariant.
