# A sparse spill file was charged in full

Found by the independent check under overload.

## Symptom

A transaction of 150 MiB got 429 at every attempt if its database was about as large as the free space of `data_dir`.

## Cause

`ChargedFile` charged its highest offset, and a spill file has each page at its offset in the database.

## Fix

It charges each block of 4 KiB when it is first written. That also corrects the capacity, which is the free space plus the charges. A dense spill file would have needed an index, and would not have covered other sparse files.

## Tests

`stress-07` and `ResourceLedger.SparseFileIsChargedOnceForEachWrittenBlock`.

## Cost

One bit of memory per 4 KiB of offset.
