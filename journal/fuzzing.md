# Fuzzing behind checksums, and the sanitizers

## Problem

Every stored object and peer frame has a checksum, and most are compressed, so a mutated object tests
only the checksum. Repairing it afterwards needs a second parser per format, because sizes and offsets
in other objects change too.

## Decision

The linker's `--wrap` intercepts `EncodeEnvelope`, `CompressBytes` and `AppendFrame`. An input replaces
the n-th payload of a deterministic run, and the product computes every checksum and offset itself.
The rest of the run uses the decoded object. Targets call only the HTTP API, so they survive refactoring.

Not built: a `ComputeChecksum` that returns a constant. Layer fingerprints and the memory store's ETags
use the same function, so caches and CAS would no longer behave as in production.

## Runs

One loaded core per target. The two libFuzzer runs took about 200 s each.

| Target | Seeds, ASan | Seeds, release | libFuzzer inputs | Without fake stacks | Edges |
|---|---|---|---|---|---|
| `text` | 500 | | 45,710 | 64,405 | 3,688 |
| `client` | 500 | | 2,924 | 7,700 | 15,893 |
| `storage` | 500 | 6,000 | 1,082 | 3,728 | 17,209 |
| `cluster` | 500 | 6,000 | 335 | 1,447 | 22,153 |

The second libFuzzer run also had shorter allocation traces, no leak check and less load. In the first,
LeakSanitizer failed nearly every job at exit, probably because fake stacks hide abandoned fibers' frames.

No input crashed a node. That is weak evidence: a whole run per input allows only 10 to 60 inputs per
second, and many payloads are overwritten before anything reads them. 17 of 60 `storage` mutations caused
an error. Targets that decode one object without a node are the next step.

Reading the decoders found what these runs missed. `tests/fuzz/regressions` tests the first four.

- A snapshot's page size was not validated, although the zero page has only 64 KiB.
- A trim mark's window and lease were unbounded, so a takeover could scan 2^32 slots.
- A history entry that linked to itself was followed until the deadline.
- Garbage collection subtracted stored times, which could overflow.
- Heartbeats and history entries had the same magic.

## Sanitizers

ASan and UBSan reported nothing in 525 tests. TSan reported nothing in 97,037 operations on five
nodes with kills, partitions, sleeps and replicas.

TSan treats each fiber as a thread, with megabytes of state. The tests in `tests/cluster` took 463 s, and two
large simulations ended with `ThreadSanitizer failed to allocate`. They have one thread and cannot race,
so the `tsan` stage omits the largest simulations.

Three stack overflow tests crashed under TSan, on the second overflow of a thread: SIGSEGV stayed blocked
after the jump out of the handler. That build now restores the signal mask.
