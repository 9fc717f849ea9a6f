# Page and block size

Larger pages make B-trees shallower, and smaller blocks reduce the bytes of a miss. Each row is one wake storm on `shop` at 2 GB, as in
[wake-pack.md](wake-pack.md). The machine was too loaded to compare times. Cells are mean rounds / GETs that the query started.

| Page | Block | W1 | W2 | W3 | W5 | MB read per wake |
|---|---|---|---|---|---|---|
| **4 KiB** | **64 KiB** | 2.78 / 3.8 | 1.10 / 1.8 | 6.27 / 34 | 2.89 / 5.0 | 3.6 |
| 8 KiB | 64 KiB | 2.81 / 3.7 | 1.18 / 2.0 | 6.13 / 36 | 2.91 / 4.3 | 3.1 |
| 16 KiB | 64 KiB | 2.80 / 3.5 | 2.85 / 7.4 | 6.62 / 40 | 3.34 / 6.4 | 3.2 |
| 4 KiB | 32 KiB | 3.00 / 4.0 | 1.26 / 2.0 | 6.24 / 37 | 3.04 / 4.9 | 3.6 |
| 4 KiB | 16 KiB | 3.05 / 4.2 | 1.26 / 2.0 | 6.73 / 49 | 3.15 / 4.8 | 3.3 |

The prototype predicted that 16 KiB pages save a round. They no longer do, because all interior pages of 4 KiB fit in the tree pack. They make W2 worse,
presumably because a quarter as many pages fit in the working set pack. 8 KiB gains no round, so the default stays at SQLite's 4 KiB.

Smaller blocks save few bytes, since the packs dominate, and cost W3 more GETs. The default stays at 64 KiB.

Not measured: larger pages at 20 GB, where more of the lowest interior level would fit, and log bytes by page size.
