# Fiber stacks aborted a node before Linux 6.13

Found by the review of the project's own records.

## Symptom

200 WebSocket connections with 1,000 busy streams each aborted a node at `vm.max_map_count`.

## Cause

Each stream got a fiber before any admission, and each stack takes two mappings.

## Fix

A running WebSocket or forwarded request is charged to its database as `kRequestFibers`. A refusal needs no fiber, and a stream with a transaction is exempt, because the others may wait for it. That capacity and `max_connections` follow from `vm.max_map_count`. Since pools and SQLite calls have stacks too, queries are also refused once five sixths of the possible stacks are mapped.

## Tests

`known-03`. No test reaches the last refusal.

## Cost

Before Linux 6.13, the default `vm.max_map_count` allows about 6,100 connections and 4,000 such requests.
