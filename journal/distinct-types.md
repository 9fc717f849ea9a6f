# Distinct types for positions and ids

## Problem

`Lsn`, `Epoch` and `SlotNumber` were aliases of `uint64_t`, and `DatabaseId`, `StorageId` and `StreamId` of `UniqueId`.
A database id equals its storage id until the first relocation, so a mix-up passes every test that does not relocate.
About 1,300 lines name these types, and a full rebuild takes about 100 core-minutes.

## Options

| Option | Result |
| --- | --- |
| `enum class`, or a wrapper with explicit conversions only | Not built. It also rejects a value that passes through a plain integer, but each literal, index and count needs an edit. |
| A wrapper whose conversion is a template for `uint64_t` alone | Not built. `condition ? lsn : 0` would compile, but every built-in operator would need an overload. |
| A tagged wrapper that converts to and from the plain type, with deleted operators across tags | Chosen. It changed about 210 existing lines in 68 files. |

C++ applies at most one user-defined conversion, so passing or assigning across tags fails by itself. Comparisons and
subtraction would convert both operands to the plain type, so they are deleted. `tests/base/identifiers_test.cc` asserts each rejection.

`std::numeric_limits` needs a specialization: its primary template compiles for any class, and returns 0 from `max()`.

The errors came from `clang++ -fsyntax-only` with one precompiled header of `src/`, at about 2 s per file. g++ then found no others.

## What the compiler found

It found no swap of an LSN, an epoch and a slot in `src/`, and no mix-up that loses data.

- About 20 slot *counts* were declared as `SlotNumber`. They are `uint64_t` now.
- Pins, retirement markers, database records, restore records and the layer writer took a `DatabaseId`, and were given storage ids. Only their declarations were wrong.
- The disk cache looks up a fork's source by the storage id in a layer's name, but its files are named by database id.
  A fork of a relocated source therefore finds no source file, and caches the shared layers again. That costs space, and is not fixed.
- The first backup of a fork looks up the backup of a deleted source by the storage id in its pin. If the source was relocated before the fork,
  it finds none, and copies the shared layers. That costs space too, and is not fixed.
- Two classes were named `wakedb::ConnectionPool`, for HTTP and for SQL. The header that includes all others exposed it.
  The program worked because the destructor of the first was always inlined. The second is now `SqlConnectionPool`.

Both space costs were found by reading, and were not reproduced. Each use of `GetUnrelocatedDatabaseId` marks code that assumes no relocation.

## Limits

A value that is stored in a `uint64_t` or a `UniqueId` loses its tag. The fields `LayerId::database_id`, `DatabaseRecord::database_id`
and `LayerWriter::Parameters::database_id` have the type `StorageId`, despite their names.
