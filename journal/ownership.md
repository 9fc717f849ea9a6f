# Ownership: execute first, prove afterwards

## Problem

A wake has three store operations: the manifest GET, the claim PUT and the page GETs. On `standard`
the claim costs 40 ms at p50 and 150 ms at p99. F2 lets the first read skip it, but not a write, and
not a read that joined the manifest GET late.

## Decision

Every program starts as soon as the manifest is read. Its commit waits for the claim, and its
results wait until the state that it saw is confirmed (A4) and fresh (F1 or F2). Checking the lease
after execution is as strong as checking it before: a lease that holds after the query arrived shows
that no other owner had acknowledged anything by then. If the claim fails, nothing has left the node
and the router retries. So page misses always overlap the claim.

## C4 without a tail

C4 lets a node find its own live stream in a manifest that it does not hold, and has it rebuild the
tail. We avoid the tail instead. A primary retries its flush or release until the outcome is known
or its stream is sealed, so it never forgets an epoch that has records. The only way left into C4 is
a claim with an unknown outcome, and C1 forbids appending in that epoch.

The cost: if a flush can never succeed (a base layer was damaged after the commit read it), that
primary holds back its stream's trim mark. `wakedb_primary_failures_total` shows it. After two flush
intervals the node moves its other databases to a new stream and closes the old one, which keeps the
records (`simulation.md`).

## Bulk commits

The first idea was a record that names only the transaction's layers. The tail then becomes a stack
of delta runs and layers, on every replica and in recovery. Instead the writer flushes the tail
first, and the record lists the whole layer set: applying it is the same operation as a replica
skipping to a newer snapshot. It costs a bulk commit one extra flush (two serial PUTs).

A bare manifest CAS without a record would save one PUT, but it is a second way to commit, which
the protocol model does not cover.

## The catalog

A wake in the home region must not touch another region, so a live manifest has to be authoritative
without the catalog. A create-only entry gives that, but ties a name to its first bucket for ever,
even after deletion. The entry is therefore replaced by CAS, after the new creator has rewritten the
tombstone in the previous bucket. A creator reads its own bucket's tombstone before it writes the
entry, so that rewrite cancels its pending manifest PUT.
