# SQLite in a sandbox

## Problem

Plain SQL reaches memory errors in SQLite, which shared an address space with every tenant's pages and the store's credentials. One FTS4 query
crashed a node. A slow `instr()` held its worker for the 2 s after which `execution_guard.cc` jumped out of it, across C++ frames.

A prototype had compared the ways to contain it. Times are in µs.

| | Native | wasm2c, guard pages and Segue | wasm2c, bounds checks | Worker process |
|---|---|---|---|---|
| Prepared point read | 0.50 | 0.75 | 1.39 | 9 to 110 per round trip |
| Aggregate over 20,000 rows | 1,520 | 2,050 | 3,570 | |
| Create, load 100 tables, read, destroy | 197 | 383 | 495 | 1,400 to 2,300 |

We took wasm2c with guard pages and did not repeat that comparison.

## Decisions

**The guest is a coroutine.** The prototype called imports on the guest's stack and left a trap by `siglongjmp`. That needs a rule that no frame
in between has a destructor, a check of the remaining stack in each import, and special handling for both sanitizers. Instead each call runs on a
second stack, and an import, a trap and a timer tick all switch back to the host. That stack holds no host frame, so abandoning it is returning it to
its pool, and a checkpoint is a copy of it. The cost is two context switches per call.

**Few, coarse calls.** A point read made about 30 calls of SQLite. A shared structure now carries the counters and the row, which leaves four: bind, two steps and reset.
One export and one import take a call number, so `abi.h` is the whole boundary and one SQL function can fuzz it.

**Preemption from the signal handler.** The handler of the thread's CPU timer runs on the guest's stack and switches to the host. The kernel has saved all
registers there, and restores them when the handler returns after the fiber resumes. It needs no instrumented loops. A flag that is set only on the guest's
stack says when this is safe. The kernel's tick limits the resolution. The simulation ignores ticks, so that seeds replay.

**An image instead of initialization.** One instance per process opens and configures a connection. Every other one starts as a copy of its memory, and reseeds SQLite's generator.

**One function table.** wasm2c stores the instance in each table entry, so each instance would have its own table of 32-byte entries. `translate-module`
makes indirect calls pass on the caller's instance.

**wabt from Debian's source.** conda-forge has a binary, but users may not have `micromamba`, and Debian 12's 1.0.32 lacks Segue and split output. Building 1.0.36 from
trixie takes 80 s of CPU time together with the amalgamation. The guest takes about 3 minutes of CPU time in 16 parts.

**Mathematical functions are imports.** musl and glibc can differ in the last bit, which would make an existing index on `ln(x)` inconsistent. This is a precaution; we did not search for such a value.

**Guest code uses SQLite's internal headers.** That replaced the overriding of `changes()` and `total_changes()` by three assignments, made `rows_read` a count
of cursor moves, and made [the new runahead](checkpoint-runahead.md) possible. The price is a dependence on internals of a version that rises with Debian's sid.

## What went wrong

- `localtime()` of wasi-libc dereferenced a null pointer. The null guard caught it. Local time is now UTC, which also makes it the same on every node.
- Replacing an instance after each program that grew it past 8 MiB made `large_value_read` 13.7 times slower than local SQLite, through page faults.
  An oversized instance now lives for 2 s, which gave 2.6. That run also had huge pages beyond 4 MiB. We removed them without a separate
  measurement, because [such a fault stalls a worker](allocator.md) on these VMs.
- A result row's values can share their bytes, so the guest's memory limit does not bound the row. The host now limits it. The native build had the same hole.

## Temporary B-trees

With SQLite's 2 MB cache, `in_subquery`, `deep_offset` and `temporary_table` of `warm-sql` took 2.2 to 2.4 times local SQLite's time in the sandbox.
All caches of a connection now share 16 MiB more during a transaction, unless the node is short of memory.
All three then fell below 1.8, and the geometric mean of the 55 cases went from 1.43 to 1.24, together with the change above. The native build had 1.00 to 1.08.

## Idle instances

An idle database kept its last connection, so that the next query would not parse the schema. An instance does not shrink, so in a storm each wake took new memory: creating and growing instances was 8.8% of a
node's CPU time. Idle connections now close, and up to 2,048 cleared memories wait for reuse. That share fell below 4.5%, and peak RSS from 5,169 to 4,518 MiB for 5,000 wakes. CPU time per wake
did not change measurably (15.9 and 16.0 ms, one run each). Page faults remain a quarter of it, because the cache grows by about 650 KB per wake: 310 for packs, 125 for pages, 88 for indexes and 125 for blocks.
Keeping freed heap memory for 60 s instead of 2 gained nothing.
