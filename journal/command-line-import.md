# Importing users' files

## Problem

The import endpoint takes one self-contained SQLite file. Users have dumps, files with commits in a `-wal` file, files
that a crash left with a hot journal, and files in use. The command must read all of these without modifying them.

## Files

Rejected from SQLite's documented behaviour, without being built:

- Opening every file read-only and using the backup API. It creates `-wal` and `-shm` files, cannot roll back a hot journal,
  and needs a temporary copy of a 20 GB file that could be streamed.
- Copying the files and recovering the copy. A checkpoint during the copy tears it.

So there are three paths. With `-wal` and `-shm`: the backup API with `readonly_shm=1`. With only `-wal` or `-journal`: recovery of a
copy. Otherwise: the file itself, under SQLite's shared lock, taken with `fcntl`. The last two fail if the modification time changes.

Five imports of a 20 MB WAL database whose writer committed transfers without pause all passed `integrity_check` and summed to zero.

## Dumps

A dump with a virtual table needs `writable_schema`, which nodes refuse, so it is loaded locally and then uploaded.

One run each, on a loaded machine, against one local node: 1 million rows, 216 MB as a file and 233 MB as a dump.

| Command | Seconds | User CPU seconds |
|---|---|---|
| `db import` of the file | 1.5 | 0.04 |
| `db import` of the dump, with 17 MB of resident memory | 8.9 | 6.3 |
| `sqlite3 FILE < dump`, with no upload | 4.6 | 3.8 |
| `db export` | 1.1 | 0.02 |

The gap to `sqlite3` was not profiled. The splitter scans byte by byte, which is the likely cause.
