# What each kind of read costs, code layout and huge pages

## Problem

A warm lookup alone costs 32 µs, a read of the peak's mix 115 to 200, and the budget is 66. [Earlier profiles](peak-reads.md) were flat. This entry accounts for the gap on 2 GB files, and tries whole-program methods.
**X1 is still missed.** The changes gain 9% together, and 12% as the sum of their own pairs.

## Method

`peak --cached` on forks of five 2 GB files, on a VM of 32 AMD EPYC vCPUs (family 26) without hardware counters. Compilers kept half of the cores busy, so a read cost 150 to 200 µs.
A *pair* is two nodes of 2 threads that run at once with one seed, at half of X1's load per thread, and exchange their cores every 0.5 s. Four threads saturated at 60% of X1's load.
Each figure is one pair, measured for 18 s after a ramp of 22 s. Two nearly equal builds differed by 1%.

## Operations

Temporary counters in `Connection::ExecuteProgram`, at `77d28cda` with 5,900 reads, 158 commits and 1.9 wakes a second on 1.13 cores. CPU time is that of the request's fiber inside that function.

| Program | Per second | CPU µs | Pages copied into SQLite | Disk reads: serial, batched | Passes | Share of the node |
|---|---|---|---|---|---|---|
| Lookup | 4,611 | 21 | 0.6 | | | 8.6% |
| Lookup after a commit | 179 | 42 | 2.2 | | | 0.7% |
| Lookup that reads the disk | 638 | 139 | 3.0 | 2.3, 0 | 0.05 | 7.8% |
| List or join | 396 | 140 | 17 | | | 4.9% |
| List or join that reads the disk | 41 | 2,830 | 67 | 6, 46 | 3.7 | 10.2% |
| Write | 44 | 224 | 0.6 | | | 0.9% |
| Write that reads the disk | 110 | 421 | 6.6 | 3.2, 0.3 | 0.15 | 4.1% |
| The first two programs of a connection | 17 | 1,260 | 22 | 3.4, 5.5 | 0.9 | 1.9% |

An awake period creates 4.8 instances, and each loads the schema once. A warm lookup compiles a statement in 1% of the cases.
A request makes one `recv` and one `send`, 0.8 `epoll_wait`, 0.5 reads of the CPU clock, 0.33 `io_uring_enter`, 0.1 `madvise` and 0.4 page faults. Its worker sleeps 0.6 times. Other threads are woken by 0.05 `futex` or `write` calls.

The other 61% lie outside that function. In a profile of the same mix, sockets are 13% of the node, the submission of disk reads 9%, HTTP and Hrana 11%, the event loop 6%, routing 5% and batched fetches 2%.

**The mix reads 0.62 to 0.72 blocks from the disk per read, and each costs about 110 µs**: 28 in the kernel, 17 in zstd, 26 to locate and cache it, 23 for passes and fetches, and the rest in SQLite. That is over a third of the CPU time.
In a trace of 144,000 disk reads, 5% repeated a block. 41% were interior pages, but they are scattered over 30 layers: aligned windows of 8 blocks would still need 63% of their reads.

## Changes

| Change | Cores without, with | Evidence in the profiles |
|---|---|---|
| 1. Code layout by BOLT, trained on the measured workload | 1.74, 1.60 | User time -12%. Taken branches -54% in the training run. |
| **The same, trained by `scripts/optimize-binary`** on 20 MB files in two regions | 1.40, 1.29 | User time -11%; HTTP and Hrana -16%, SQLite -16%, compilation -39% |
| **2. Connections' memories in huge pages**, with 3 | 1.51, 1.46 | SQLite -15% and growth -85%, together 3.0% of the node. Page faults -60%. |
| **3. A clone's memory is cleared only for another instance** | | Clones -17%, which is 1.1% of the node |
| All three, and other work until `b10160bd`, against `77d28cda` | 1.44, 1.31 | 200 and 182 µs per read, with the machine at a load average of 50 |

The builds of the third row also differ by a few unrelated commits, so the shares of the profile are the better evidence. Unaffected stages differ by under 1% in sum.

**Layout.** The samples touch 791 pages of code, and the flat tail of the profile is instruction fetch. The script relinks with relocations, instruments, trains and rewrites the binary in 110 s, so no compiler flag or cached object changes.
A stored profile would have 20 MB and go stale, so each package is trained anew. BOLT's `--split-eh` is not used, to leave exception handlers as compiled.
GNU `strip` corrupts the result. `--use-gnu-stack` would avoid that by dropping the header that makes stacks non-executable, so the packages skip `strip` instead.

**Huge pages.** A dependent load in one of 400 memories takes 519 ns with small pages and 271 ns with huge ones, because each memory has page tables of its own.
But the first use of a huge page takes 8.7 ms on this VM, against 1.7 ms for 512 small ones. So only [preallocation](get-path.md#preallocation) creates them, and other connections keep small pages.
It costs an eighth of `memory_limit` on an idle node. Under load, RSS was 3,226 MiB against 2,529, with about 250 of 512 memories in use. Clones keep small pages, since all of a huge page must be cleared.
Wakes neither gain nor lose: two simultaneous storms of `uuid` at 200 MB from disk took 8.52 and 8.06 ms per wake and sleep with these memories, and 8.34 and 8.33 without.

**Clearing.** [An earlier estimate](speculation-clone.md#clearing-less) rejected one memory per program, because it would be cold. The memories are still shared per thread, and only the clearing is deferred.

## What did not work

| Attempt | Result |
|---|---|
| No pass for disk reads after a connection's eighth program | 1.71, 1.67 cores. Passes fell by 2,300 samples of 30,800, and serial reads rose by 1,500. A cold list would wait for 52 reads in a row, so it was dropped. |
| SQLite's page cache grows after 1 read without a wait, instead of 256 | 1.26, 1.25 cores, and 4% fewer pages copied |
| Not built: fewer lookups in the memory cache, registered files and buffers for io_uring | Their shares are 2%, 0.4% and 0.6%. |

Four threads at 60% of X1's load, an hour apart and so under different noise, used 3.60 cores before and 3.38 afterwards. Their read p99 was 166 and 50 ms in two windows before, and 10 and 187 afterwards.
X1 itself was not run again, and no run had more than 4 threads.

## Distance to the roofline

- **The disk.** One region needs about 80,000 reads a second, and this VM's disk serves [about 50,000](disk-passes.md). X1 cannot pass on it at any CPU cost. The budget assumed 100 µs per cold lookup, which here reads 2.3 blocks.
- **The CPU.** The roofline of this mix is about 36 µs per read: 10 for HTTP, 9 for a lookup, 0.65 × 20 to read and decode blocks, and 4 for lists and commits. It costs 155 to 180 µs on the busy machine.
  The rest is cache misses at 270 to 520 ns, the virtual disk's notifications, and wake-ups. The 100 hottest instructions of the binary have 17% of the samples, and nearly all are loads of different structures.
- Not tried: PGO with LTO on top of the layout, which needs two more builds, and static linking of zstd, mimalloc and libstdc++, which BOLT would then lay out too.
