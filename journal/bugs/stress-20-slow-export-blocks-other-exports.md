# With a full cache, one slow export blocked the others

Found by the independent check of the memory fixes. It was a regression of [known-05](known-05-transfer-buffers.md).

## Symptom

With 512 MiB or 1 GiB and a full cache, a verification beside one slow export got 429 after 60 s. So did an import beside a slow one.

## Cause

The second transfer of a kind had to fit below 78% of the limit and never shrank the cache, which alone takes the node to 65 or 70%.

## Fix

Every transfer that waits shrinks the cache. Only a background upload, for which nothing waits, does not.

## Tests

`stress-20`, `TransferLimitsTest.ConcurrentTransfersWaitForMemoryAndShrinkTheCache`.

## Cost and limits

Concurrent transfers displace the cache. A node with 256 MiB has room for only about two or three, so that many slow clients still block the next.
