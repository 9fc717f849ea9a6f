# Small forks blocked another database's restore

Found by the independent check of the fix of ops-18, which had caused it.

## Symptom

Behind 800 point-in-time forks of a one-row database, a restore of another database waited under its write lock, and so did that database's writes.

## Cause

Every read of a history entry took one of four permits of the node, whatever its size, and restores shared them with forks.

## Fix

An entry of at most 64 KiB needs no permit. Only its compressed size is known in advance, so one that turns out larger is dropped, and read again with a permit.
Restores have their own permits and never wait for one under the write lock: the attempt fails, and is repeated until `request_timeout`.

## Tests

`stress-17`. `ops-18` still bounds the memory of large forks.

## Cost

A large entry that compresses to 64 KiB costs a second GET. Restores that wait for a permit are not served in order.
