# Erasing an export's free space

## Problem

An export is handed to customers, and held rows that SQL had deleted (known-32): in free pages, between the cells of a page, after a trunk page's list, and
after the payload of a chain's last overflow page. An export streams in page order, and a page does not say what it is: a free page still looks like the B-tree page that it was.

## Options

| Option | Result |
|---|---|
| `secure_delete` | [Tried before](leads-sql.md#k32-deleted-rows-in-exports): `DROP TABLE` took 2.6 times as long and needed twice the table in local disk. It also leaves what was deleted earlier, or imported. |
| `VACUUM INTO` on the node | Not built. It needs 20 GB of local disk, changes rowids, and needs a schema that SQLite can load. |
| One pass, after reading the freelist | Not built. It cannot erase the end of an overflow chain, because only the cell has its length, and that cell can be in a later page. It also finds a damaged freelist only after it has erased live pages. |
| Reading ahead only for unresolved chains | Not built. It saves the second pass for files with few overflow pages, but real schemas have them everywhere, and each restart of the stream repeats its pending GETs. |
| **A survey of all used pages, then the export** | Chosen. |

The survey follows the freelist, with one serial GET per trunk page, which is one per 4 MB of free pages. It then reads the other pages, and keeps 4 bytes for each page and 16 for each chain.

An earlier review rejected this because a damaged freelist would erase live pages from the backup that is needed to recover them. So the survey checks that no root, child or overflow page is free or used twice,
and otherwise refuses before the first byte. A page that is neither free nor referenced stays as it is: files in real use have those, for example after `writable_schema`. The database checksum is still verified, on the stored images.

## Cost

The `documents` dataset of 504 MB on the profile `s3`, a node of 4 threads, alternating runs on a machine that was also compiling (load 70 on 32 cores):

| Export | First byte, s | Total, s |
|---|---|---|
| Default | 2.70, 1.64, 1.16 | 3.58, 2.40, 1.94 |
| `raw=true` | 0.25, 0.28, 0.17 | 1.42, 1.25, 1.05 |

Extrapolated, 20 GB wait 45 to 110 s for their first byte.

## Limit

The first four bytes of an overflow page are a page number. Above 2^25 pages they can start with 2, the type of an interior index page. Such an ambiguous page is not parsed, and keeps its bytes.
