# Garbage collection

## Problem

Nothing deleted a layer, and a fork copied its source's layer list with nothing to keep those layers. The collector must
not depend on a clock, may pause for hours between deciding and deleting, and may add well under 0.1 PUT per
wake-write-sleep cycle. All figures are from `collection_test`, in the simulation with three nodes and the `standard` profile.

## Pins

The first protocol made a pin by CAS on the source manifest. These were compared on paper, and only the last was built.

| Option | Drawback |
|---|---|
| Pins in the source manifest | Each distinct snapshot enlarges the wake path's first GET. Re-creating the name overwrites them. Removing a shared pin still needs a reference per fork. |
| Pins in a CAS object per database id | Still needs a reference per fork, and a closing state to remove a pin safely. |
| The reference is the pin | One PUT per fork, which the others need too. |

The creator stores its pin and then reads the manifest; the collector raises `min_retained_version` in the manifest and then
lists pins. Pins of one snapshot share a key prefix, which the listing skips after its first page.

A fork of a fork pins only its direct source. Pinning every ancestor would be unsafe: the ancestor has already raised its
version, and a LIST is not atomic, so it can miss both the new pin and the one being removed.

`specs/fork_pins.pml` passes exhaustively (21,194 states, one layer, three generations, LIST as one step), and finds a
counterexample for each of its four rules removed.

A fork takes 4 PUTs (record, pin, catalog, manifest). Forks per second: 871 for 3,000 through one node with 500 in flight, 896 with
3,000 in flight, 863 through three nodes, and 1,988 for 20,000 through three nodes. The short runs did not respond to
concurrency, which suggests that their slowest request dominates. 400,000 were not run.

## What is garbage

An unlisted layer may be named by a log record or belong to a running compaction. The epoch in its name settles that only for
a database that sleeps. So the name also has the LSN, and each snapshot has a floor below which no later snapshot adds a layer.
Garbage is what is below the floor of the oldest retained snapshot, not in it, and not pinned. This one rule covers dropped
layers, expired history and orphans, needs no list of dropped layers, and never becomes false again.

A database updated for 10 minutes in one epoch, with 20 s retention, went through 812 snapshot versions.

| When the collector writes the manifest | PUTs in 200 wake-write-sleep cycles | Most layers stored in that run |
|---|---|---|
| Whenever there is garbage | 28 (0.14 per cycle) | 34 |
| Per 32 versions, 64 MiB, or long idleness | 7 (0.035 per cycle) | 63 |

The first row was a wrong guess: compactions were expected to be rare enough by themselves.

## Finding work

Work queues in the store would cost a PUT per compaction and miss what crashed writers leave, so collection is a scan at a fixed rate.
In 100 s, three nodes made 1,628 GETs and 1,571 LISTs with 3,000 sleeping databases, and 1,623 and 1,348 with 20,000, and no PUT.
Listing one database's layers takes 16 LISTs, so it happens only when the manifest shows a complete batch, and in one visit in 16.

Deletion needs positive evidence. Treating a missing database record as "deleted" would have saved the retirement marker's PUT, but one
lost object would then destroy a live database.

## What the tests missed

Ten rules were removed from the code one at a time. The floor's removal went unnoticed at first, because its test held back all manifest
PUTs, the collector's included. It now holds only the owner's, and all ten are caught.

The fault test failed on 5 of 240 seeds with changed content. Its model had no allowance for a write with an unknown outcome that commits
after its retry. It now bounds late commits by the number of such writes, and all 240 pass.
