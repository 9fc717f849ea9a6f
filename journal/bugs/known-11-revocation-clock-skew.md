# A slow clock left recent tokens valid

Found by the reproduction of the known issues.

## Symptom

With a node 30 s behind, a revoked token still wrote, also to the next database of its name.

## Cause

The revocation time came from the node's clock alone.

## Fix

The node writes its heartbeat, reads the store's time of that write, and uses the later clock. An older heartbeat can precede the token. The store's clock alone was rejected, because a slow store would have the same effect. A node whose [clock is ahead](../clocks.md) refuses.

An owner dated its tombstone by its periodic reading, which can lag by 1.5 s, so it now takes its own reading first. A reading that was overtaken by a later one is ignored.

## Tests

The script `known-11`, and the clock tests in `tests/database/revocation_test.cc`.

## Cost

A PUT and a LIST per revocation or deletion, a GET per deletion, another PUT and LIST if the deleted database is awake, and a PUT per node and minute.
