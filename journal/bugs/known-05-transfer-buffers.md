# Transfers exceeded a small `memory_limit`

Found by the review of the project's own records (K5), and again by CI.

## Symptom

With a limit of 256 MiB, four imports of 100 MB peaked at 654 MiB. After a first fix they peaked at 184 to 299 MiB, and once the node then refused every import for over 10 s.
Four exports peaked at 618 MiB, and 3 s later the idle node still held 231 MiB.

## Cause

- The first fix only made a layer 1/64 of the limit. A transfer still read 128 MiB of layers or 64 MiB of changed pages ahead, a write set kept 128 MiB, and permits were only counted.
- mimalloc 2.0.9 decommits a freed span after its delay, but only when that segment is used again. `mi_collect` does not do it. A node that refuses all work allocates nothing, so it kept refusing.

## Fix

- Both read-aheads have the size of a layer, and a write set spills at 1/16 of the limit.
- A permit needs memory for four layers and three batches, beside the usage and all other permits. The first transfer of a kind may use up to 90% of the limit, further ones up to 78%. Both shrink the cache ([stress-20](stress-20-slow-export-blocks-other-exports.md)).
  The first flush and the first large commit always start, because they free memory. A transfer waits for memory until its deadline.
- Permits do not count against queries, which see the buffers once they are resident. Otherwise the buffers would count twice for as long as a slow client takes.
- Above 70% of the limit, or within 512 MiB of it, the allocator has no decommit delay.

## Tests

`known-05-transfers` peaks at 125 to 138 MiB and `known-05-exports` at 121 to 130 MiB, in 20 runs each on a loaded machine. `TransferLimitsTest.*`.

## Cost and limits

A node with under 4 GiB writes more and smaller layers, and runs fewer transfers at once. With 256 MiB, four imports take 1.7 instead of 1.1 s, and four exports 1.8 instead of 1.5 s.
Near its limit a node takes more page faults. A permit's size is an estimate: a relocation copies whole layers, which a larger node may have written.
