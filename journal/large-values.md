# Large values and bulk commits

Figures are single runs on KVM guests with 8 AMD EPYC virtual cores. They are noisy: local SQLite inserted 100 KB values at 148 to 357 MB/s.

## The problem

`bench/run cold-writes` inserted 100 KB values at 15 MB/s on `s3`. A flush was one PUT at 40 MB/s, and held each value twice: in the layer and in
the history entry. That allows 27 MB/s of values that compress to three quarters. The tail's limit of 16 MiB lowered it further.

Three limits apply at 100 MB/s:

- **The tail.** A byte stays there for its confirmation (0.1 s), the wait for the next flush, and that flush (0.5 s). That needs about 100 MB.
- **The clients.** 200 of them, each waiting for one miss and one commit, send at most 135 MB/s.
- **CPU.** Each byte is compressed three times, and hashed and sent up to four times: log, layer, history and compaction. The node used 3.6 to 4.8 ms per value.

## Options

- *A higher `max_tail_bytes`.* A recovery of 128 MiB of small deltas would need a base page for each of millions of changes. Whole pages need none.
  So only the whole pages of large commits get the extra room, and small commits keep their 16 MiB.
- *Multipart uploads* take three round trips. *Several flushes by LSN range* need no new format, but each repeats the hot pages and deepens every lookup. Neither was built.
- **Layers of 4 MiB or more by page range, and the history's records in objects of their own**, all uploaded at once. Compaction later merges the layers.
- *Omitting from the history the images that the layers hold* would save about a sixth of the CPU time and a quarter of the PUT bytes.
  A restore would then depend on the next snapshot's layers. It was not built, and is the next step.

| Design | MB/s |
|---|---|
| Before, 4 cores | 15 |
| Parallel PUTs alone, 500 MB database | 32 |
| The larger tail alone, 500 MB database, at format level 1 | 33 |
| Both | 52–64 |
| Both, with a tail of 256 MiB | 60, 68 |
| **Both, and no base layers in such a flush**, 5 cores | 62–84 in six runs |
| The same on a 500 MB database | 77 on one guest; 101 and 103 on the other, in its fastest period |
| The same for 20,000 values instead of 10 s, on 2 GB | 78 |
| With `admission_timeout = 0`; also with a tail of 256 MiB | 78; 92 |

Doubling the tail gained nothing at first. A flush that crossed a 64 MiB boundary wrote everything after it as one base layer, and a full one takes 1.4 s.
A flush of 60 MB now takes 0.4 to 0.6 s. When it frees the tail, the waiting writers finish together, and admission refuses up to 3% of their next requests.
Those clients then wait for a second, which doubles the p99 but does not lower the rate. The limit stays at 128 MiB, because a takeover must read the tail.

**A wrong turn.** Any page that kept less than an eighth of its content was first stored as an image, because the XOR of unrelated contents does not compress.
But an image cannot be undone, so a reader one commit behind needed a GET, which a test noticed. Now only pages from the free list become images.

## Bulk commits

A transaction over 8 MiB wrote its pages to disk and read them back, with two more checksums each. Its commit then started a new page history, which
left *all* the database's cached pages behind. Now up to 128 MiB stay in memory while the node is below 70% of its limit, and the committing
request moves the old and new pages to the new history. A larger log record was rejected: it would compress every page three times instead of once.

| `warm-sql`, statement ms | `scattered_update` | `copy_table` | `create_index` | `vacuum` |
|---|---|---|---|---|
| Local SQLite | 37–55 | 58–94 | 108–202 | 113–160 |
| Before, 4 cores | 444 | 335 | 364 | 717 |
| After, 4 cores, with layers of version 2 | 112, 126 | 149, 204 | 180, 249 | 234, 280 |
| After, 8 cores | 101, 111 | 143, 158 | 209, 229 | 252, 273 |
| The same, but spilling at 8 MiB | 148 | 194 | 181 | 333 |

zstd is now 45% of the node's CPU time in `scattered_update`, and starts only at the commit. Compressing pages as SQLite writes them was not tried.
