# Review of the sandbox boundary

The review was made by a model that had not written [the sandbox](sqlite-sandbox.md). It assumed that SQL controls all of the guest's
linear memory, every import's arguments, and every result that the guest returns.

## Method

The first fuzz test passed and found none of the faults below. Its functions ran inside one step, and the guest then overwrote the
shared state with correct values, so the host never saw a forged result. Three new functions act *after* a chosen call: they replace its
result, write a word, or loop. With them, each suspicion from reading the code became a test, which failed before its fix.

## Faults

Only rows 5 and 6 are known to need no memory error in SQLite.

| # | Fault | Measured before the fix | Fix |
|---|---|---|---|
| 1 | The native stack overflows inside the switch to the host, after the thread has stopped counting as a guest. A recursion that calls the host at each level always ends there. | SIGSEGV; in the history run, all 5 nodes | Leaving with under 64 KiB of stack touches the guard page first. That also leaves room for a timer signal. |
| 2 | The import's schema check indexes rows whose column count the guest chooses. | SIGSEGV | A fixed row width |
| 3 | `ALTER COLUMN` inserts into the guest's `CREATE` text without checking its length. | Uncaught exception | Check the prefix. |
| 4 | Read-only access shares pooled instances with full access, so it can corrupt one that later writes. | Its word was visible to the next request, on a primary and a replica. | A separate pool |
| 5 | The values of a row can share bytes (`SELECT ?1, ?1, ...` with a blob). The row was copied before any check, and a cursor never reserved it. | 100 MB unreserved from a 100 KB request | Check and reserve before the copy. |
| 6 | Memory that a speculative pass adds stays resident after its reservation ends. | 5 MB kept in the test; up to 48 MiB per waiting request | Free all but 1 MiB. |
| 7 | Scratch buffers were reserved up to 16 MiB, but 256 files can hold 850 MB. | 128 MB under a 64 MiB limit | Reserve each file's buffer. |
| 8 | Truncating a scratch file to 1 byte removes its charge but frees nothing. | 12 MB under an 8 MiB limit | Charge the largest size until the file is empty. |
| 9 | A write at the end of the main file is always allowed. | 4 MB under a 1 MiB limit | `>=` for `>` |
| 10 | Only ticks that interrupt the guest enforce the timeout, so a loop of slow host calls evades it. | 9.4 s of CPU under a 0.2 s timeout | Also check every 32 requests, and yield after long texts. |
| 11 | A pass pays 0.3 µs for a request, however long the guest computed before it. | 3.1 s of CPU on a 10 ms budget | A minimum cost per tick |
| 12 | Matching named arguments scans and hashes up to 32,766 names that can each span the heap, without yielding. | 0.8 s for 1,000 names of 1 MB | Bound their total size. |
| 13 | Cached column names are not counted in the statement cache. | 1 MB kept for `SELECT 1` | Cache them only within the statement's counted size. |
| 14 | A PRAGMA value read from the guest enters the session state at any size. | 1 MB | Reject more than 32 bytes. |
| 15 | The guest can deny its transaction after the last statement. The pool then receives a connection that holds the write lock. | Accepted | It is a fault. |
| 16 | The guest can claim a transaction in a stateless read, which bypasses `max_bound_sessions`. | The session was bound. | Close the connection. |

One change has no failing test: the tick count for calls outside a program was reset only by a host call, so a correct guest could
accumulate it. Each program now resets it, which allowed a limit of 8 ticks instead of 50.

For fault 1, the alternative was to treat any fault on a guest stack as a trap. It fails just after a resume, when the saved host context is still
the previous one. For fault 4, replacing the instance at each change of access is less code, but a mixed workload would parse the schema for most requests.
Fix 6 costs page faults when successive passes each grow by more than 1 MiB. That cost was not measured.

## What held

- No read or write outside the instance, no commit after a trap, and nothing left for the next database.
- All 93,000 loads and stores are a 32-bit address plus a constant below 10^7, within the 16 MiB guard. The build's check searched for one bad
  form, so it would have passed if wasm2c's output changed. It now requires the good form of every access.
- Bulk memory operations check their ranges. Dropping unused loads only loses traps. The rewritten indirect calls keep their bounds and type checks.
- Speculation changed no answer and no stored row. Besides prefetching, it changes the statement cache's eviction order, uses time and reserves memory.
- A wrong guess: garbage pages and truncated files were expected to trip a check in the commit, flush or pack code. None did.

## Campaigns

| Run | Seeds | Programs | Stopped | Commits of damaged pages | Failures |
|---|---|---|---|---|---|
| Hostile guest, layer format 1 | 8,000 | 64,231 | 22,783 | 9,005 | 0 |
| Hostile guest, layer format 2 | 3,000 | 25,031 | 8,229 | 3,456 | 0 |
| The same with ASan and UBSan | 4,800 | 39,160 | 13,461 | 5,701 | 0 |
| Faults only in speculation, compared with plain SQLite (200 seeds with sanitizers) | 1,700 | 5,100 | 67,766 passes | | 0 |

Reading found all 16 faults, and the fuzzer none, also in 60 seeds on the unfixed code. It has no oracle for resource use, and draws no recursion.
The speculation test fails when a pass's writes are forwarded to the real host.

## Under load

The history checker ran with four hostile databases and 13 kinds of attack.

| Binary | Result |
|---|---|
| Before the fixes | All five nodes died. |
| Without the clearing of reused memory | 5 of 15 searches found another database's schema, and the run failed. |
| Fixed, no other faults, 22 s | 51,739 operations, no violation, and no error except the workload's own conflicts |
| Fixed, six kinds of fault and short settings, 99 s | One fork was lost. |
| The same after the fix below, 101 s | 120,316 operations, no violation |

The lost fork had nothing to do with the sandbox. A fork between two flushes uploads one replayed layer. If the source had been relocated, that layer was named with
the source's storage id, and the source's garbage collection deleted it. The store's index showed an epoch-0 layer among the source's layers.
`collection.Relocation.ForkBetweenFlushesOfARelocatedSourceOwnsItsReplayedLayer` reproduces it deterministically.

## Remaining limits

These follow from reading, and were not tested.

- The accessible part of a linear memory is a power of two, at least 4 MiB. Wild writes can make all of it resident, beyond the charge.
- The host makes unreserved copies of guest text: a few of at most the heap's size, and up to 64 MiB of rows per schema query.
- One write near the size limit commits a file of zeros of that size. Plain SQL can store as much, but pays for it in its own CPU time.
- Before Linux 6.13, each fiber stack takes two mappings. 24,000 instances and about 8,700 stacks then reach `vm.max_map_count`, which aborted the node.
  Instances now get a quarter of the mappings there, which leaves 24,000 stacks (ba81c77: 32,000). Only the arithmetic is tested: we had no such kernel.
- Side channels of the CPU's own speculation were out of scope.
