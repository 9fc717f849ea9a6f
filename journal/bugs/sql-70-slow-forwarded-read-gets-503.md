# A slow read through a replica got 503 without a fault (sql-70)

## Found by

The independent check of the fix of [sql-63](sql-60-restart-commits-twice.md), which caused it. No release had this bug.

## Symptom and cause

A replica forwarded a read that needed a stale index, and abandoned the forward at `request_timeout`. Its own scan then missed a page.
A miss forwards the read again, but the deadline had passed, so the client got "timed out waking database".

## Fix

After that timeout the replica fetches the pages from the store, as it does for a read that has streamed results.

## Cost

The query still runs twice. If the replica cannot reach the store either, the error can take up to `read_statement_timeout` longer.

## Test

The script `sql-70`.
