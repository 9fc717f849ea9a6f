# Transfers exceeded a small `memory_limit`

Found by the review of the project's own records.

## Symptom

Four imports of 100 MB peaked at 654 MiB with a limit of 256 MiB.

## Cause

Each transfer buffers several layers of 64 MiB, whatever the limit.

## Fix

A layer has at most 1/64 of the limit. This is a partial fix: large transfers are still limited by number and reserve nothing. A `VACUUM` of such a database on that node stayed within the limit, but got 429 at every attempt. The schedule of K4 was not repeated.

## Tests

`known-05`: peaks of 184 and 211 MiB.

## Cost

A node with under 4 GiB writes more and smaller layers.
