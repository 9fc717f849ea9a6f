# Correcting an added function without invalidating its indexes

## Problem

Indexes, `CHECK` constraints and generated columns store or enforce the results of `REGEXP` and the vector functions. A change that gave the vector functions libSQL's bits
made lookups miss up to 72% of the rows after an upgrade ([core-601](bugs/core-601-vector-index-misses-rows-after-upgrade.md)). The corrections of `REGEXP`
([txn-507](bugs/txn-507-regexp-class-swallows-closing-bracket.md)) would have done the same. Release 0.4.0 cannot be changed, and shares a cluster and its files with this one.

## Options

| Option | Result |
|---|---|
| Keep the results of 0.4.0 | `REGEXP` stays wrong, and exports stay invalid in libSQL. |
| New results at once, with another math fingerprint | Not built. It needs no old code, and protects indexes at level 4. But level 3 records no fingerprint, so unique indexes would mix both results. A replica would differ from its primary, each failover between the releases would rebuild, and a table with `{2,}` in a `CHECK` would refuse writes after a rollback. |
| Function revision 5 in byte 96, at level 5 | Not built. An import overwrites that byte, and its states for `LIKE`, imports and failed rebuilds would each need a second variant. |
| New results at level 5, with another math fingerprint | Chosen. The fingerprint already covers every added function, is 0 in an export, and is cleared by any commit of a node that has another. |

## Design

Below level 5, a node computes exactly what 0.4.0 does and stores the same fingerprint, so a mixed cluster and a rollback need no rebuild. Five calls on 12,800 numbers gave equal results in both binaries.
At level 5 the fingerprint differs, so the existing rules make each such index stale. Forks, restores and backups copy the header with the index, and need no code.

Nodes see the level rise up to 8 s apart. One that finds its own revised fingerprint in a file therefore uses the new results at once. `verify` relies on that too, because it first checks at an old level.
A temporary index has no header, so its stream expires.

The cost is the old code: SQLite's `regexp.c`, and four branches in the vector functions. Indexes on math functions share the fingerprint, and are compared once without need.

## REGEXP

Patching `regexp.c` would have needed a second copy of it and changes in its class parser, quantifiers, allocation and matcher. `regexp_functions.c` replaces the compiler and the matcher,
and calls the extension's decoder and escapes, so invalid UTF-8 has the same results. A leading `^` still anchors every alternative, because the manual of 0.4.0 promised that.

| Pattern, on 200,000 addresses (ms, least of 7, on a loaded machine) | 0.4.0 | Level 5 |
|---|---|---|
| A whole address | 206 | 118 |
| A literal | 35 | 41 |
| `\d{5}@` | 69 | 60 |

## An independent check

Eleven schemas went through a mixed cluster, the rise of the level under writes and with open transactions, replicas, forks, restores, backups, exports and `VACUUM`. No lookup missed a row.
At level 4, 3,000 random vector calls had the bits of 0.4.0. The check found [sql-601](bugs/sql-601-ordered-series-times-out.md), [sql-602](bugs/sql-602-graph-deletion-never-ends.md) and [sql-603](bugs/sql-603-unclosed-regexp-groups-overflow-stack.md).

0.4.0 accepts a few malformed patterns, such as `[a.-]+(?:x)[a]`, because its class swallows the malformed part. At level 5 an index with one fails its table's writes until it is dropped, and `verify` names it.
Falling back to the old matcher would keep wrong results, so the changelog has an upgrade step instead.

The comparison with libSQL skips the kinds of pattern for which libSQL is wrong: 3,452 of 20,000, of which 582 differed. No other pattern differed. A second quantifier had no other generated test, so it now has one.

## Why the earlier comparison missed these bugs

Its reference was libSQL, which has an older version of the same `regexp.c`, and it never put a condition on `generate_series`. `function_references.test.js` uses independent references: JavaScript's `RegExp`, and a table with the rows of the series.
Its first run found a mistake in the first fix of `generate_series`: for `value < 'a'` it passed the largest integer as an exclusive bound.
It also showed a fault of its own reference. SQLite's lookup of the rowid -9223372036854775808 misses the equal `REAL`, so the table has an ordinary column of that name.
