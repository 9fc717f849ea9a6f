# A stalled disk cache blocked queries

Found by reading the code.

## Symptom

A query waited for `data_dir` although the store had its blocks.

## Cause

`DiskCache::ReadBlock` had no timeout.

## Fix

A read is a miss after 1 s, and the cache is bypassed until it ends.

## Tests

`DiskCacheTest.BypassesAStalledDiskUntilItAnswers`, on a simulated disk.

## Cost

A fiber and a copy per block read from the disk.
