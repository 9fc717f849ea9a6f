# Runahead from a checkpoint

## Problem

[The first runahead](runahead.md), which ba81c77 has, restarted the statement on a second connection with synthetic pages. Each pass repeated the statement's prefix,
so long statements fell back to serial misses: a `DELETE` of 5,000 rows took 45 s. It could not see temporary tables or uncommitted changes.
Synthetic rows were indistinguishable from real ones, so 2,500 lines of SQL rewrites, bytecode analysis and scan heuristics guessed which misses were false.

## Options

| Option | Verdict |
|---|---|
| Checkpoint at the miss, and keep the synthetic pages | Removes the repeated prefix. But a running statement cannot be rewritten, so inner joins, `NOT NULL` and filters would again end a pass. Not built. |
| Re-enter the virtual machine from the miss, without copying the native stack | Loses the frames of nested statements, such as FTS5's sort by rank. Not built. |
| **Checkpoint, fail the read, and mark what depends on it as unknown** | As in a processor's runahead. Built. |

## Design

A pass copies the instance's heap and stack, sets a flag, and answers each read of a missing page with an error. Two hooks in SQLite's interpreter
turn that error into an *unknown* value or cursor position and propagate it. The host restores the copy afterwards, so the guest's code needs no cleanup and a
trap only ends the pass. A [clone](speculation-clone.md) has since replaced the copy.

- An unknown value is SQLite's internal "no change" NULL. SQLite preserves it in copies and records, so it passes through sorters and materialized subqueries.
- A search with an unknown key reads nothing. Every other miss is a page that the real statement reads if it takes the same branches.
- A scan steps over a missing child in its parent. The dividers end a range, and estimate the child's rows for `LIMIT` and `OFFSET`.
- A condition on an unknown value passes the row. Misses before the branch's target are guesses, and their number is limited.
- Writes really run, so later statements see new tables and rows, and a full page requests its siblings.
- SQLite's random generator is part of the checkpoint, so a pass draws the same keys.
- The guest reports whether an unknown value reached a key. Only then does an arrival start another pass.

When passes find nothing four times in a row, another one assumes that conditions reject their rows, which covers `min()` and `EXISTS`. After eight, the storage reads ahead.

## Each change

The sum over 279 cases of `RunaheadApplicationTest` (93 statements with three key types), with one page per GET and interior pages cached. ba81c77's row is the limits
that its test recorded. Both designs were tuned on these cases. The dependencies allow about 665 rounds.

| Change | Rounds | GETs beyond those without runahead |
|---|---|---|
| ba81c77 | 785 | 2,568 |
| First version with unknown values, untuned | 752 | 1,010 |
| A pass 3 ms after any arrival, not after half of them; ranges end at the divider | 729 | 997 |
| A stop for recursion on unknown rows; `IS NULL` is a filter unless it guards a search | 730 | 981 |
| A `LIMIT`'s window grows 8 times per refuted estimate, not 4; consecutive overflow pages | 720 | 921 |
| The key of an equality search stays known in a missing leaf | 711 | 921 |

Rounds of `cold_sql_experiments` on 2 GB, before and after the next three changes:

| Change | Operation | Before | After | Minimum |
|---|---|---|---|---|
| The driving cursor of a delete keeps its row | `retention-delete-2000`, `-5000`, `-100000` | 13, 23, 302 | 4, 5, 61 | 3 |
| An assumption expires at the end of its own loop | `migrate-backfill-counter` | 7 | 5 | 2 |
| The window follows from the rows that the loop has visited | `contains-search`, `relation-filter-some` | 6, 7 | 6, 10 | 3, 5 |

The last one gained no round. We kept it because it removed the state that host and guest exchanged between passes.

## On a real node

`cold-sql` on 2 GB with the `s3` profile, on 4 cores of a VM, one run each. Fewer rounds alone moved neither target: each page still cost a 64 KiB block, so the same statements became bound by CPU time.

| Build | Q1: within 450 ms | Q2: within the bound | Worst ratio | Timeouts at 20 s |
|---|---|---|---|---|
| ba81c77 | 53.8% | 52.3% | over 32 | 7 |
| Checkpoints (530bebd) | 53.8% | 50.8% | 9.5 | 1 |
| With the last three changes, the [new layers](layer-layout.md) and the [store client](store-connections.md) | 80.8% | 83.1% | 3.1 | 1 |

## What failed

- **Deleting the driving cursor's row.** Without the skipped rebalance, the cursor could not find its position again. A pass ended after about 350 rows, or looped on one divider.
- **Failing every partial read.** After loading the schema, SQLite starts a new transaction with a 16-byte read, so a miss in `sqlite_stat4` hid the whole statement.
- **"Half of the pages have arrived"** counted the requests of the newest pass, so the last arrivals of the previous level started no pass.
- **A blob handle's result row declares no column,** so a reopened handle returned stale data and a pass found no leaf of an FTS5 merge. Failing that read took `optimize` on the test file from 58 rounds to at most 20.
- **A pass at every miss.** Copying a warm connection costs more than a lookup's miss. A statement whose passes have never found a page skips them for as many misses as it has had, at most two.

## Left

Loops whose length depends on the data take a few more rounds than before: an `INSERT ... WHERE NOT EXISTS` over 20 rows takes 5 to 7 instead of 4. With no interior page cached, three
write shapes of `RunaheadShapeTest` take 1 or 2 more, because a search with an unknown key no longer loads its tree's upper levels; the tree pack normally has them.
R*Tree searches and `integrity_check` have no hooks of their own.
[Later changes](large-cold-statements.md) restored those three bounds, and covered large writes and `integrity_check`.
