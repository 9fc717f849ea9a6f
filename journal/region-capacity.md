# One region on 16 cores: what its disk reads are, and interior pages

## Problem

X1 saturates 16 cores, and makes 0.65 disk reads per read. The profile is flat ([read-accounting.md](read-accounting.md)), so the plan was to count the reads and remove the largest kind.
**X1 is still missed.** The changes save 15 to 20% of the disk reads and about 3% of the CPU time. The node carries 74% of a region on 13.6 cores without a failure.

## Method

A VM of 32 AMD EPYC vCPUs (family 25), at a load average of 35 to 110. A *pair* is two nodes of 2 threads that run `peak --cached` at once with one seed, on forks of `shop`, `uuid` and `chat` at 2 GB, and exchange their cores every 0.5 s.
Each figure is one pair of 20 to 40 s after a ramp of 22 s. Its CPU time has an error of 1 to 2%, so small gains are taken from the shares of a profile. The counts repeat within 2%.
A *scaled pair* also has a twelfth of X1's memory: its cache, its preallocated heap, and the cache's fixed limits.

## What the disk reads are

A temporary trace of 95,221 reads of 55 databases at `c6889ed0`, by the first page that was decoded from each:

| Kind | Serial, % | In a pass's batch, % |
|---|---|---|
| Leaf or overflow page | 33.3 | 25.9 |
| Interior page | 17.7 | 20.0 |
| Never decoded, or never read by a statement: runahead's guesses | 1.0 | 2.0 |
| Layer index | 0.2 | |
| Flush or compaction | 0 | 0 |

Statements that write made 7% of the first reads of a page. 4.8% of all reads repeated a block. So runahead wastes almost nothing, and **three fifths are the first read of a leaf, which no cache avoids**.
Over half of the interior reads were for `uuid`'s WITHOUT ROWID table, which has 45,400 interior pages. The other four schemas have 1,400 to 3,400 in all.

This disk serves 62,000 to 80,000 reads a second at a depth of 96, whether they have 2.5 or 12 KiB. A read of 256 KiB costs it as much as four small ones. X1 needs over 80,000.

## Interior pages

| Option | Disk reads per read | CPU | Verdict |
|---|---|---|---|
| Fetch the tree pack after 128 reads | 0.647, 0.588 | -1% | It has only outlines of large indexes, and a packed page takes three times as long to decode. |
| Remember the interior pages of earlier awake periods | | | Not built: a database's first busy period gains nothing. |
| One object for the snapshot, like the index bundle | | | Not built: each compaction would replace all of it, and a database of 20 GB would load all or nothing. |
| Group them within each layer | | | Not built: it changes what scans and wakes fetch from the store, and only for new layers. |
| **An object for each layer on the disk, with copies of their frames** | 0.645, 0.519 | -1% | Passes fell by 28%, and the submission of reads from 7.2 to 6.0% of the node. Loading and searching cost 1.2%. |

A background walk of the B-trees selects whole levels, the smallest first. It reads the lowest level only in layers that lack their object, so a new layer costs a few hundred reads.
A page is looked up there only after its newest layer is known, so the object needs no invalidation, and it is dropped with its layer.
A layer's second disk read loads it, from one second after the wake. Waiting for the fourth left 8% of the reads as interior pages of unloaded layers.

Wakes from disk do not change: two simultaneous storms of `uuid` at 200 MB made 44.6 and 44.7 reads per wake, with p99 of 107 and 98 ms before, and 104 and 103 after. The second pair took 6.80 and 6.64 ms of CPU time.

### The first version made X1 worse

It selected up to 1/64 of the pages, and loaded them while the cache had any room. One run each on an idle machine of 32 vCPUs (family 25). The second commit also has other changes, among them [sparse tenants](sparse-tenants.md).

| X1 | Answered reads/s | Failed | Wake p99, ms | Cores | Disk reads/s, and their mean ms | RSS, MiB |
|---|---|---|---|---|---|---|
| `c6889ed0` | 102,974 | 14.4% | 5,771 | 15.2 | 67,273; 0.6 to 0.8 | 25,973 |
| `460a7056` | 81,038 | **32.2%** | 2,147 | 15.3 | 52,910; 0.6 to 0.9 | **34,860** |

The pairs had missed that: their heap never left its preallocated part. At full size 1,300 awake databases held 9 GB of interior pages, and the kernel's share rose from 2.4 to 3.9 cores while the heap grew.
We infer that the first use of that memory started the backlog. The run does not separate that cause from the other changes. Three bounds followed:

- At most 1/128 of the pages are selected, which halves the objects of `uuid`.
- Interior pages take at most a quarter of the cache.
- A page that a small request has read from a local database is *reloadable*. Unless it is read again, it is evicted when such pages exceed an eighth of the cache, or about 10 s at X1's load. Large requests are exempt, so that a repeated scan still stays in memory.

| Scaled pair | Disk reads per read | µs per read | RSS, MiB |
|---|---|---|---|
| Neither; an eighth for interior pages (of 1/64), and reloadable pages | 0.747, 0.716 | 163, 165 | 2,605, 2,618 |
| An eighth, without reloadable pages; no bound, with them | 0.686, 0.595 | 148, 144 | 2,740, 2,778 |
| Neither; **no bound, with reloadable pages**. The objects need about a quarter of the cache. | 0.733, 0.593 | 144, 143 | 2,459, 2,783 |

An eighth was too little, because databases that wait for their sleep hold their share. The scaled control reads more than other pairs, since its blocks stay for only 0.5 s and fewer neighbours hit.
The only pair of reloadable pages alone was overloaded by other work on the machine. It saved 6% of the RSS, and its CPU times mean nothing.

## Lookups in the memory cache

On a saturated node the memory cache was 8.4% of the samples and the layers' indexes 2%, nearly all of it dependent loads.

| Change, by its share of a pair's profiles | Before, % | After, % |
|---|---|---|
| A page and its decoded page hash to the same lines, and a search prefetches its slot together with its group | 6.5 | 5.5 |
| An index and its wavelet tree's nodes are prefetched, and a dense layer needs no checkpoint | 1.6 | 1.1 |

That pair took 140.7 and 136.7 µs per read. A shard's lock also spins for a few microseconds before it sleeps. That is meant for 16 threads, and **its gain was not measured**: two threads rarely collide.

## At full size

One run each, in this order, on an otherwise idle machine of 32 vCPUs (family 25). One binary had switches for interior and reloadable pages, so all rows have the changes to lookups.
The first two rows are `x1` with `--scale 0.06 --databases 2400 --seed 1 --seconds 40`, whose 92,000 reads a second are 74% of a region.

| Load | Both | Stolen by the host, CPU s | Answered reads/s | Failed | Read p99, ms | Wake p99 | Commit p99 | Cores | Disk reads/s | RSS, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| 74% | Off | **193** | 91,717 | 0.43% | 9,798 | 373 | 127 | 14.4 | 56,651 | 20,583 |
| 74% | **On** | 14 | 92,117 | 0 | 4.9 | 118 | 102 | 13.6 | 48,023 | 22,543 |
| X1 | **On** | 28 | 100,608 | 21.5% | 10,872 | 1,225 | 1,258 | 15.5 | 59,832 | 31,098 |
| X1 | Off | **154** | 95,446 | 23.4% | 11,006 | 1,208 | 1,225 | 15.4 | 65,859 | 27,665 |

**The host disturbed both controls, so these runs prove no gain in CPU time or latency.** They show 15% fewer disk reads for 2 to 3.4 GB more memory, and that the first version's loss is gone.
Both runs of X1 failed more reads than `c6889ed0` did on another machine, and had a fifth of its wake p99. Which change moved the delay from wakes to reads was not tested. Sparse tenants are meant to.

## What did not work

| Attempt | Result |
|---|---|
| Reads aligned to 512 bytes instead of 4 KiB, in a test of the disk alone | 63,000 reads/s against 70,000 to 80,000, at the same CPU time |
| Prefetching a frame and its output before zstd decodes it | 6.2% and 6.1% of the node, with the prefetches |
| Prefetching SQLite's buffer before the page's lookup | 15.4% and 15.9% for page reads |
| Not clearing clones at all, as an upper bound for any cheaper way | -0.5%. We had guessed that the clearing also evicts the code from the L2 cache. |

## What stands in the way

A node of 2 threads at X1's load per thread took 111 µs per read with interior pages, and was saturated. Its samples, before the changes to lookups:

| Stage | % |
|---|---|
| SQLite, with passes | 17 |
| The host's side of page reads: locating, caching, copying and passes | 22 |
| `send` and `recv`, with delivery to the client | 13 |
| zstd | 7 |
| Submitting disk reads | 6 |
| HTTP, Hrana, routing, statements, commits, fibers and the rest. No function has over 1.1%. | 35 |

- **The CPU is the first limit.** In X1 the node's cores were idle for 0.6 of 16, while the disk answered in under 1 ms. On those machines a read takes 148 µs, at 74% of the load too, against 131 on the family 26 of earlier entries. Carrying the region needs about 120, and 10 cores need 80.
- **The disk is the second.** With leaves alone a region needs about 50,000 reads a second.
- **SQLite's page cache is too small for lists.** Of 240,000 pages that were copied into it, 117,000 had been evicted from the same connection, because working sets have 500 to 1,000 pages and the cache 500.
  Those copies are about 2% of the node. A larger cache would outgrow its huge page and enlarge each clone, so it was not built.
- **The heap outgrows its preallocated quarter of `memory_limit`.** X1 has 40,000 to 146,000 page faults a second, and the rest of the heap has small pages. A larger share was not tried.
- X1 measures a plain build. The packages' [code layout](read-accounting.md) saves 8%, and has not run at this size.
