# Temporary files were not counted against the open file limit

Found by the independent check of overload and limits, by reading.

## Symptom

Each connection could hold 256 temporary files, so one database's sessions could take the descriptors that the store, the peers and other databases need.

## Cause

The ledger counted only their bytes.

## Fix

`CreateChargedFile` charges each file to its database. All together get 1/64 of the open file limit.

## Tests

`tests/regressions/overload/temporary-files-fit-descriptor-limit.slow.js` checks the refusal, another database and the recovery. It does not drive 0.2.0 to exhaustion.

## Cost

With an open file limit of 1,024, one database gets about 10 temporary files of over 2 MiB, and then 429.
