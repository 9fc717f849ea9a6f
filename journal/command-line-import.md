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

## Which SQLite runs a dump

The native library lacked the corrections ([ops-152](bugs/ops-152-dump-runs-on-uncorrected-sqlite.md)). There were two ways to give it the same source:

- Compile the patched amalgamation and the guest's C files natively. Not built: those files assume one connection in global variables and 32-bit pointers, each patch would have
  two builds to test, and the symbols would collide with the unpatched reference in tests and benchmarks.
- Run the sandbox itself, with a host of 130 lines for plain files. This was chosen, because the command line then runs the same machine code as a node.

Two runs each on four cores of a loaded machine, with the upload:

| Dump | Native | Sandbox |
|---|---|---|
| 1 million rows with one random index, 226 MB, one transaction | 8.3 and 8.9 s | 11.9 and 12.4 s |
| Its first 100,000 statements, each in its own transaction | 1.8 and 2.0 s | 1.7 and 1.8 s |

A journal in memory, as before, would limit a `VACUUM` to the sandbox's 2 GiB. So the journal is a file, which stays open between transactions.

## CRLF

A dump whose line ends were converted to CRLF got a CR in each multi-line string, where `sqlite3` removes it. Removing every such CR, as `sqlite3` does, would damage
a dump with LF line ends that quotes a value with CRLF literally. So the first line end outside quotes decides.
Of 23 other spellings of one dump, 10 gave the same rows, 12 were refused with a line or a cause, and one had added spaces inside a string, which were kept.
