# Idle WebSocket streams exceeded `memory_limit`

Found by the independent check under overload.

## Symptom

1,536,000 streams held 1,822 MiB with a limit of 512 MiB.

## Cause

A stream was checked only against the count of its connection.

## Fix

It counts towards `max_streams` and the memory of its database. The charge of memory alone was not enough (562 MiB): the streams took the whole share, and later connections the rest.

## Tests

`stress-11`: the peak is 171 MiB.

## Cost

One database gets 45,000 streams on a node by default.
