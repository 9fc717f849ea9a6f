# Concurrent large reads left an idle node refusing, or got 413

Found by the independent check of the memory fixes, as stress-18 and stress-19. The second was a regression of [one of them](known-05-refusal-never-ends.md).

## Symptom

With 256 MiB, a read of 16 MB succeeded alone. Beside three others it sometimes got 413. Afterwards it got 429 for over 85 s on the idle node, which held 160 MiB with a cache of 32 MiB.

## Cause

- The entries that survive a shrink of the cache are probably scattered over the heap. That was not measured, but emptying the cache ends the refusals.
- A node counted as idle once the other requests had released their reservations, although their memory was still resident.

## Fix

A refusal of over 1/16 of the limit empties a cache that is already at its minimum, at most once in 30 s.
A 413 needs a request of over a quarter of the limit instead of a sixth, and 10 s in which no large requests overlapped.

## Tests

`stress-18`, `stress-19`, `MemoryBudgetTest.RefusalIsFinalOnlyWithoutRecentContention`.

## Cost and limits

One tenant's refused requests can make all databases of a node fetch their pages again every 30 s.
