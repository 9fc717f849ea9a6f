# Speculating on a clone

## Problem

A [pass](checkpoint-runahead.md) saved the instance's whole heap and restored it afterwards. These two copies were 7% of the node's CPU time in [the peak](peak-workload.md),
about 150 µs per pass. Most of the bytes were cached pages that the pass never read, so [the cache had to stay small](instance-size.md).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Save a cached page at its first fetch, and restore only those | A stray write of a pass could change an unsaved page, and then a real answer. Passes run SQLite in states that it was not written for. |
| The same, with the other pages write-protected | Two `mprotect` calls per pass interrupt every other CPU and take the address space's lock. |
| A write barrier in the translated module | A pass resumes the real statement's native frames, so every statement would pay for the barrier. |
| **Copy the rest of the heap to another memory, and run the pass there** | The original is unreachable, so nothing is restored but a few KiB of native stack. |

## Design

The module addresses its memory through one base pointer, which it reloads after each call of the host. A suspended call can therefore continue in another memory.

The main file's cached pages lie in slabs of 36 KiB, which the clone omits. It loads the pinned pages first, and each other page when SQLite fetches it. That needs a page cache
that never touches a page for its bookkeeping, so the hash chains became an open-addressed table that holds the flags. The 76 KiB of constants come from one shared image.

Each thread reuses its clones' memories. At first the host cleared only what it had copied, the stack and any growth. A stray write elsewhere then stayed readable by
another database's pass, which can signal what it reads through its fetches. That breaks the sandbox's promise, as `CloneHoldsNoStrayWriteOfTheEarlierClone` showed.
The host now clears every accessible byte. This takes time in proportion to the memory, so a clone uses the retained memory that is closest to its size.
The figures below precede that fix.

## Result

Both variants ran `peak` at once, with one seed, on the same 5 cores of a VM. Cells are µs of node CPU per read.

| Run | Checkpoint | Clone | Copied per pass |
|---|---|---|---|
| 3,570 reads/s | 450 | 438 | 276 KB |
| 4,700 reads/s | 405 | 386 | 279 KB |

Copying and clearing are now 2.3% of that profile, and 0.9% of a `shop` wake.

## What failed

- **Two retained memories per thread.** On a saturated node many passes have yielded at a time, and each further one populated a new memory, holes included. That took 3.9% of the CPU time.
  A thread now retains 32 MiB, and a clone touches only what it copies. Creating clones went from 5.7% to 2.1% of a saturated profile.
- **Not yielding after a wait for the store.** The time slice has expired by then, so the fiber yields at once. Skipping that showed no gain (377 against 390 µs), and cost 15 tests a round or more:
  the yield lets the pages that arrived at the same time enter the cache. A pass now only takes that yield before its clone exists.
- **Preallocating instance memories** together with [the heap](get-path.md). Their page faults are 2% of a `shop` wake. Two pairs of storms gave 8.64 and 8.69 ms per wake without it, and 8.99 and 8.52 with it.

## Instances in a wake storm

In a `uuid` storm with sleeps, at 20 ms per wake, SQLite took 5.6% of the CPU time and clones 0.9%. Growing instances took 3.6% in that run and 0.7% in others, and the primaries' maintenance loop 2.4%.

| Change, in two pairs of simultaneous storms | Share of the profile before | After |
|---|---|---|
| A pooled memory keeps the pages of its largest user, up to 640 KiB, and is unmapped only after 10 s without use | 1.5%, 1.5% | 0.5%, 0.7% |
| Maintenance prefetches the next primary, and reads no tail size without unflushed commits | 1.5%, 1.8% | 0.8%, 0.9% |

CPU time per wake and sleep went from 26.6 and 25.4 ms to 26.4 and 25.1, which is within the noise. The full pool can now hold 1.3 GiB instead of 1, until memory pressure frees it.

## Clearing less

A clone cleared three times the size of its original. It put each new page into fresh memory although an evicted page's slab was free, a rule from before everything was cleared.
And a thread's retained memory grew to its largest clone, up to 1 MiB more. Means per pass over 500 wakes of `uuid` in `wake_experiments`, whose originals have 315 KB:

| Change | Cleared, KB | Share of a real storm's samples: clones; `madvise` without page faults |
|---|---|---|
| None | 876 | 2.6%; 0.4% |
| Reuse evicted pages, and retain at most 256 KiB beyond the original | 449 | 1.4%; **1.6%** |
| **Reuse them, grow the clone's page cache to 32 KiB instead of 192, and prefer a new memory to one that differs by 256 KiB** | 407, measured with 192 KiB | 1.4%; 0.6% |

The second row gained nothing: clones outgrew that limit, and each shrinking interrupted the other threads. The passes' own cost did not rise with the smaller cache (80,260 and 80,147 units per wake).

Keeping one memory per program, to clear it only once, was not built. The copy would then go to cold memory, which by our estimate costs as much as the clearing.
