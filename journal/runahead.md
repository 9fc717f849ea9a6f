# Runahead

This design is in ba81c77. [Runahead from a checkpoint](checkpoint-runahead.md) replaced it.

## Problem

SQLite reads one page at a time, so a cold statement pays one store round trip per page. On the 2 GB `shop` file a 20-row list
took 44 serial rounds and a 3-table join 77, although their data dependencies are only 6 and 9 deep.

## Design

- **Miss detection.** The real read first runs with an expired deadline. A hit needs no second lookup, and a miss has started
  its GET before anything else happens.
- **Passes.** While the statement waits, a second fiber runs the rest of the program on a separate SQLite connection, inside
  a transaction that it rolls back. Its file serves cached pages and synthetic ones. Its only output is a list of page numbers.
- **Priority.** Misses go out at the query's priority. Only guessed overflow pages, and misses beyond what a `LIMIT` is known
  to need, use the priority that the store scheduler sheds.
- **Bounds.** A pass ends at 1,024 misses, a cost of a million VM instructions ([more after long waits](#long-statements)) or 16 MiB. Passes spend a budget that grows only with
  the GETs that they start and the statements that miss. A page is requested once per priority and program.

The sections up to "SQLite 3.40" measure the first design. [Application statements](#application-statements) has the changes since and the current figures.

## Method

- `runahead_experiments FILE` ran the benchmark's operations on the real storage engine in virtual time, with 100 ms per GET, so
  rounds are elapsed time / 100 ms. It had no manifest read, wake pack or hedging, and it rolled back the insert.
  "Upper levels" are the blocks that hold the schema, the roots and the pages above the lowest interior level.
- `tests/sql/runahead_test.cc` has 24 query shapes on a file with 1 KiB pages and one page per GET, and pins their rounds.
- Techniques were disabled, and CPU time was measured, with temporary patches. CPU times are from a machine with a load of two to
  three times its cores, and varied by up to 60% between runs.

**Tuned on:** the pass trigger on `shop`; the window growth factor and synthetic roots on the test shapes. All other constants are first
guesses. The other three schemas' queries were read before the design, and the FTS5 row and the schema walk exist for such workloads.
One change was tried on `documents` and rejected. No constant was fitted to those three.

## Rounds

Cells are mean rounds / maximum rounds / mean GETs over 30 keys.

| Operation | Empty cache, off | on | Upper levels cached, off | on |
|---|---|---|---|---|
| `shop` index lookup | 5.0 / 5 / 5.0 | 5.0 / 5 / 5.0 | 4.0 / 4 / 4.0 | 4.0 / 4 / 4.0 |
| `shop` key lookup | 4.0 / 4 / 4.0 | 4.0 / 4 / 4.0 | 2.0 / 2 / 2.0 | 2.0 / 2 / 2.0 |
| `shop` list | 44.2 / 45 / 44.2 | 6.0 / 6 / 44.1 | 41.2 / 42 / 41.2 | 4.0 / 4 / 41.1 |
| `shop` join | 77.1 / 83 / 77.1 | 8.8 / 9 / 114.2 | 75.1 / 81 / 75.1 | 7.6 / 8 / 114.2 |
| `shop` range | 6.3 / 11 / 12.2 | 3.0 / 3 / 10.3 | 5.3 / 10 / 6.9 | 2.0 / 2 / 6.1 |
| `shop` page load | 54.2 / 56 / 54.3 | 16.0 / 17 / 54.2 | 51.2 / 53 / 51.2 | 14.0 / 15 / 51.2 |
| `shop` insert | 10.3 / 12 / 10.3 | 3.2 / 4 / 10.3 | 8.3 / 10 / 8.3 | 2.2 / 3 / 8.3 |
| `wide` index lookup | 9.2 / 10 / 15.2 | 6.2 / 7 / 18.2 | 4.0 / 4 / 10.0 | 4.0 / 4 / 10.0 |
| `wide` key lookup | 7.1 / 8 / 13.1 | 4.2 / 5 / 16.1 | 2.0 / 2 / 8.0 | 2.0 / 2 / 8.0 |
| `wide` list | 34.8 / 38 / 40.8 | 6.4 / 8 / 43.8 | 29.6 / 33 / 35.6 | 4.2 / 5 / 35.6 |
| `wide` join | 90.9 / 99 / 96.9 | 9.7 / 11 / 99.8 | 85.7 / 94 / 91.7 | 7.4 / 9 / 91.6 |
| `wide` range | 78.7 / 198 / 190.1 | 4.8 / 6 / 455.1 | 73.5 / 193 / 180.9 | 2.6 / 3 / 434.7 |
| `wide` page load | 42.3 / 46 / 48.9 | 15.8 / 18 / 51.3 | 37.1 / 41 / 43.1 | 13.6 / 15 / 43.1 |
| `wide` insert | 12.7 / 14 / 18.7 | 4.4 / 6 / 21.7 | 7.5 / 9 / 13.5 | 2.2 / 3 / 13.5 |
| `documents` index lookup | 6.2 / 13 / 6.2 | 6.1 / 12 / 6.3 | 5.2 / 12 / 5.2 | 5.1 / 11 / 5.3 |
| `documents` key lookup | 4.2 / 11 / 4.2 | 4.1 / 10 / 4.3 | 3.2 / 10 / 3.2 | 3.1 / 9 / 3.3 |
| `documents` list | 82.9 / 92 / 83.3 | 12.6 / 17 / 90.9 | 81.9 / 91 / 82.3 | 11.6 / 16 / 89.9 |
| `documents` join | 62.3 / 65 / 62.3 | 6.0 / 6 / 62.2 | 61.3 / 64 / 61.3 | 5.0 / 5 / 61.2 |
| `documents` range | 31.2 / 49 / 36.0 | 3.0 / 3 / 32.8 | 30.2 / 48 / 34.6 | 2.0 / 2 / 30.2 |
| `documents` page load | 129.5 / 138 / 130.0 | 22.0 / 27 / 137.3 | 128.5 / 137 / 129.0 | 21.0 / 26 / 136.3 |
| `documents` insert | 10.1 / 12 / 10.1 | 3.8 / 4 / 11.0 | 9.1 / 11 / 9.1 | 2.8 / 3 / 10.0 |
| `uuid` index lookup | 5.0 / 5 / 5.0 | 5.0 / 5 / 5.0 | 3.6 / 4 / 3.6 | 3.6 / 4 / 3.6 |
| `uuid` key lookup | 7.0 / 7 / 7.0 | 7.0 / 7 / 7.0 | 1.6 / 2 / 1.6 | 1.6 / 2 / 1.6 |
| `uuid` list | 104.7 / 109 / 104.7 | 10.1 / 11 / 104.7 | not run | 3.0 / 3 / 31.0 |
| `uuid` join | 222.8 / 230 / 222.8 | 17.9 / 20 / 222.8 | not run | 10.0 / 10 / 134.0 |
| `uuid` range | 570 / 575 / 570 | 8.0 / 8 / 571.1 | not run | 3.0 / 3 / 476.0 |
| `uuid` page load | 207.3 / 215 / 207.3 | 30.0 / 31 / 207.3 | not run | 17.7 / 19 / 74.3 |
| `uuid` insert | 15.0 / 16 / 15.0 | 7.5 / 8 / 15.0 | not run | 3.7 / 4 / 7.7 |

The last five rows have 10 keys with an empty cache (2 for the range without runahead) and 3 keys otherwise. The `WITHOUT ROWID`
table of `uuid` is about seven levels deep, so its upper levels are unlikely to fit in a wake pack: its last column is optimistic.

## Wake storm

`wake-storm --fresh-forks --count 1000 --rate 40 --seed 1` on `shop`, three nodes, profile `standard`, no wake pack, one run each.
Cells are p50 / p99 in ms. A class has only about 60 to 300 samples.

| Class | Off | On | GETs off | GETs on |
|---|---|---|---|---|
| W1 | 127 / 233 | 125 / 212 | 5.5 | 5.5 |
| W3 list | 1,005 / 1,763 | 208 / 305 | 45 | 45 |
| W3 join | 1,766 / 2,493 | 293 / 492 | 78 | 119 |
| W3 range | 189 / 420 | 111 / 176 | 14 | 11 |
| W3 | 1,074 / 2,273 | 230 / 474 | 51 | 66 |
| W4 | 1,262 / 2,064 | 441 / 652 | 55 | 55 |
| W5 | 306 / 431 | 161 / 247 | 11 | 11 |
| All | 183 / 2,164 | 147 / 514 | 24 | 29 |

5% of runahead's GETs were guesses. A pair of runs at 200 wakes/s, with a machine load above 100, had a p50 of 11 s both on and off
and shows nothing. The `throttled` profile was not run.

`Server-Timing` counts waits, and the statement can wait several times within one parallel round: it reported 14.6 for the join.

## Each technique by itself

Rounds of the test shape that depends on it most, with every other technique on.

| Technique | Shape | Without | With |
|---|---|---|---|
| Synthetic table leaf | 1,000-row range | 105 | 3 |
| Virtual subtree for a large rowid range | 20-row list; the same with sparse rowids | 25; 44 | 6; 7 |
| Sparse leaves once a scan is detected | Range over sparse rowids | 55 | 3 |
| Synthetic index leaf | Index range; `WITHOUT ROWID` list | 48; 65 | 3; 7 |
| Synthetic root | Insert with two indexes and two foreign keys | 8 | 4 |
| Consecutive overflow pages | 100 KB value | 99 | 2 |
| Empty FTS5 leaf as the synthetic row | Search; search on `documents` | 26; 29.7 | 10; 10.9 |
| Later statements of the program | Pipeline; transaction | 11; 11 | 5; 5 |
| Pages that are written without a read | Insert into free pages | 5 | 3 |
| `UPDATE OR IGNORE`, since NULL violates `NOT NULL` | 20-row update | 44 | 6 |
| Writable schema, which tolerates a missing index entry | 20-row delete | 70 | 8 |
| Deferred foreign keys | Transaction; the same before synthetic roots | 5; 9 | 5; 6 |
| Schema walk without SQLite (against runahead off) | Lookup on `wide`, empty cache | 9.2 | 6.2 |

## Overfetch under LIMIT

Synthetic rows fail filters and joins, so they never exhaust a `LIMIT n`. Such a statement got 2n + 4 misses per pass, or a multiple of
the pages that it has provably read if that is more. Cells are rounds / GETs.

| Policy | Join, `LIMIT 10` | Filtered scan, `LIMIT 1` | Sort, `LIMIT 1` |
|---|---|---|---|
| No runahead | 20 / 20 | 102 / 102 | 107 / 107 |
| No window | 6 / 304 | 3 / 296 | 7 / 107 |
| Growth factor 4 | 6 / 25 | 7 / 341 | 10 / 107 |
| **Growth factor 2** | 6 / 25 | 8 / 253 | 10 / 107 |
| Growth factor 1 | 6 / 25 | 9 / 122 | 12 / 107 |

Filling a scanned index leaf with copies of the divider cut an index range with `LIMIT 20` from 46 to 40 GETs (36 are needed).
The window does nothing for the `shop` join (114.4 against 114.2 GETs): that 10 orders give 20 rows is unknown until their items arrive.

## When to repeat a pass

300 keys on `shop` with upper levels cached. Each GET takes the fastest of three `standard` samples, the third delayed by 25 ms, which
approximates hedging without transfer time.

| Repeat after | Join p50 / p99 ms | Passes | CPU ms | List p50 / p99 ms | Passes | CPU ms |
|---|---|---|---|---|---|---|
| All pending pages | 232 / 302 | 10 | 5.3 | 126 / 177 | 5 | 1.0 |
| **Half of them** | 199 / 270 | 16 | 7.2 | 115 / 155 | 9 | 1.8 |
| Any, polled every 3 ms | 180 / 246 | 48 | 26.7 | 107 / 160 | 20 | 3.3 |

A real miss that no pass predicted also starts one. "Any" spends as much extra CPU time as it saves in latency.

## Cost

CPU time in passes on `shop`: 0.14 to 0.19 ms per lookup, 1.7 list, 7.3 join, 1.5 range, 2.0 page load, 0.8 insert. At the storm's mix,
with W2 served by the wake pack, that is an estimated 1 ms per wake, or 0.45 cores at 417 wakes/s. On `wide` the second parse of the
schema makes a lookup 1.9 ms, which adds an estimated 0.5 cores. The `uuid` join takes about 20 ms.

| Long statement on `shop`, empty cache | Off: rounds / GETs | On | Passes | CPU in passes |
|---|---|---|---|---|
| Scan of `orders` | 66 / 2,048 | 68 / 2,466 | 7 | 68 ms of 4.3 s |
| `CREATE INDEX` on `customers` | 68 / 2,037 | 68 / 2,037 | 97 | 2 ms of 2.7 s |
| 2,000 rows through an index | 2,652 / 2,651 | 18 / 2,637 | 17 | 142 ms of 0.4 s |

Before runahead stopped at the first pass that reaches its cost limit, the scan had 9 passes and 324 ms.

## What failed

- **Guessing overflow pages in both directions.** Chains in `documents` reuse free pages, and many descend. Fetching twice the chain's
  length on each side changed a lookup from 3.0 to 2.9 rounds and from 3.2 to 3.6 GETs, and left its p99 at 9 rounds (200 keys). Nearby pages
  already share a 64 KiB block, and the slow chains jump further. Removed.
- **Prefetching the freelist trunk for every write** added a GET and saved no round in any shape. Removed.
- **Letting a missing root end the statement** was a wrong guess that roots are always cached. See the table above.
- **A tighter loop for the parent search** halved its share in `perf`, but the change in total CPU time was within the noise. Kept.

## SQLite 3.40

With Debian's SQLite, the full-text test query takes 88 GETs with runahead against 56 without. With 3.53 the difference is at most 8.
Its rounds and answers are within the same bounds, and so is every other query shape. The cause was not investigated; the test pins each version's figure.

## Application statements

`chat`, then held out, missed every wake target, and its first write sent 358 GETs instead of 12. To find the other faults of that kind,
`tests/sql/runahead_application_test.cc` runs 86 statements of applications and ORMs with integer, text and `WITHOUT ROWID` blob keys, one page per GET and
all interior pages cached. **Everything below is tuned on those statements and on all five schemas.** Unless a schema is named, figures are rounds / GETs beyond
those without runahead, with text keys. Each change was measured against the code before it, and the changes within one table were made together.

| Sum over the 258 cases, which need 26,995 GETs without runahead | Rounds | Extra GETs |
|---|---|---|
| First design | 953 | 9,113 |
| With the first bound on false scans | 962 | 6,268 |
| Now | 744 | 2,017 |

### False scans

A parent key is never found in a synthetic index leaf. That leaves a foreign key violation outstanding, so an insert scans each unindexed child table for rows that it
would repair. A trace of the misses by tree showed these scans, and two more kinds: `coalesce(column, ...)` selects a fallback subquery or bound, and SQLite 3.53 scans
an expression index when an entry to delete is not where it should be.

Now a scan that the real statement may not run can have 16 misses, or 3 in an insert. One more withdraws them all, so a long false scan costs almost no GET.

| Variant | `chat` insert: rounds / all GETs | Insert into a self-referencing table, blob keys | Update of an expression index |
|---|---|---|---|
| First design | 2.4 / 246 | 3 / 699 | 3 / 245 |
| Fail the statement, then repeat it with that tree empty | 2.0 / 10.8 | 3 / 0 | 7 / 249 |
| Return `SQLITE_DONE` from the read, which ends only the loop | 2.0 / 10.7 | 1 / 0 | 4 / 249 |
| **The same, and a row change's first miss counts as real only in a tree of its plan** | | 1 / 0 | 4 / 18 |

`foreign_keys = OFF` had also removed the GETs of `chat`, but it loses the prefetch of parent keys and cascades. `SQLITE_DONE` is not a documented result of `xRead`. If a
later SQLite treats it as an error, the speculative statement ends there and the test fails.

### Row limits from the bytecode

The word `LIMIT` anywhere in the text limited all misses, also above a sort or in a scalar subquery, while a `LIMIT` in a view limited none. Now `EXPLAIN` shows which
loops can end early, which trees they read and whether they have a filter. A result row accounts for its own misses, every other miss counts as one row, a filter adds
n / 2 guesses, and the rejection rate of the real rows widens the window.

| Statement | First design | Now |
|---|---|---|
| `GROUP BY` and sort with `LIMIT 3` | 8 / 1 | 4 / 1 |
| `LIMIT 1` in a subquery for each of 40 rows | 7 / 3 | 4 / 3 |
| Three left joins, `LIMIT 20` | 6 / 3 | 4 / 3 |
| One inner join, `LIMIT 20` | 4 / 53 | 4 / 6 |
| Parents, children and their authors, `LIMIT 20` | 6 / 137 | 6 / 39 |
| View with `LIMIT 10` | 1 / 254 | 1 / 2 |
| `max()` with a filter | 2 / 207 | 2 / 4 |

- **A scan whose synthetic rows reach the result is no longer cut at 4 leaves:** the list of `wide` went from 2.8 to 2.4 rounds.
- **An index leaf that arrives before its predecessor** no longer fills the limit with its own rows: 26.1 to 23.7 GETs for the list of `chat` with random latencies.
- **A condition is a filter only if it skips the row count,** and `IN` lists and `IS NOT NULL` are conditions: 3 to 2 rounds for those, and 10 GETs fewer for a `CASE`
  in the result with integer keys.
- **1,024 misses per pass instead of 256:** 3.4 to 2.2 rounds for the range of `uuid`, but only 174 to 164 ms with random latencies.

### Rewrites

| Change to the speculative statement | Statement | First design | Now |
|---|---|---|---|
| Inner joins become left joins | Three joins from one table | 6 / 83 | 4 / 3 |
| The `LIMIT` is raised, and the window ends the loop | Anti-join, `LIMIT 5` | 15 / 1 | 7 / 21 |
| `OR IGNORE` on inserts too | `INSERT ... SELECT` of 40 rows | 44 / 0 | 4 / 0 |
| Zeros instead of NULLs after a `NOT NULL` error | Upsert of 5 rows | 6 / 8 | 2 / 8 |

`random()` returns the last rowid instead of 0, which made all rows after the first duplicates: 73 to 26 rounds for an insert of 20 random keys.

### CPU

Millions of instructions per cold operation under Callgrind, over 10 keys with random latencies. They include the real statement, the storage engine and the in-memory store.

| Change | Operation | Without runahead | Before | After |
|---|---|---|---|---|
| Parse only the tables that the queries name | `wide` key lookup | 9.9 | 17.4 | 12.1 |
| Poll a sample of 12 pending pages | `uuid` range | 155 | 241 | 219 |
| Fill synthetic index leaves only where entries are counted | `uuid` range | 155 | 224 | 205 |
| Remember each page's parent between passes | `uuid` join | 56 | 105 | 98 |

Passes also stop once arrived pages lead to no new request: 9.1 to 5.4 passes for the range of `uuid` and 7.1 to 4.8 for the list of `wide`, at the same latency.

### Result

`runahead_experiments FILE` now loads the real tree pack and uses 50 keys. Cells are mean rounds / GETs. "Start" has 30 keys. The middle column adds the first bound on
false scans and version 3 of the pack, which accounts for its gains outside the insert of `chat`. Passes and ms are for lognormal latencies with a median of 25 ms.

| Operation | Start | Scan bound, new pack | Now | GETs without runahead | Passes, middle and now | ms now |
|---|---|---|---|---|---|---|
| `shop` list | 2.0 / 21.0 | 2.0 / 21.0 | 2.0 / 21.0 | 21.1 | 5.6, 3.1 | 86 |
| `shop` join | 4.0 / 49.9 | 3.9 / 50.1 | 3.9 / 49.7 | 34.2 | 8.7, 7.7 | 154 |
| `shop` range | 1.0 / 2.0 | 1.0 / 2.0 | 1.0 / 2.0 | 5.6 | 1.4, 1.4 | 33 |
| `shop` page load | 6.2 / 25.2 | 6.3 / 25.3 | 6.3 / 25.3 | 25.4 | 9.7, 7.3 | 211 |
| `shop` insert | 1.2 / 2.3 | 1.1 / 2.2 | 1.1 / 2.2 | 2.2 | 2.1, 2.1 | 39 |
| `chat` list | 2.0 / 39.0 | 2.0 / 23.2 | 2.0 / 23.2 | 22.2 | 6.6, 4.1 | 96 |
| `chat` join | 5.4 / 115.4 | 5.0 / 84.8 | 5.0 / 83.9 | 84.9 | 12.2, 12.1 | 202 |
| `chat` range | 1.0 / 4.5 | 1.0 / 4.4 | 1.0 / 4.4 | 14.3 | 2.3, 2.0 | 41 |
| `chat` page load | 13.0 / 157.7 | 12.5 / 112.7 | 12.5 / 111.8 | 111.8 | 24.2, 21.6 | 448 |
| `chat` insert | 2.4 / 246.3 | 2.0 / 12.1 | 2.0 / 12.1 | 9.7 | 4.9, 4.2 | 74 |
| `uuid` list | 3.9 / 99.7 | 3.0 / 79.5 | 3.0 / 79.5 | 79.4 | 9.2, 7.8 | 141 |
| `uuid` join | 7.9 / 179.0 | 7.0 / 158.8 | 7.0 / 158.8 | 158.6 | 19.2, 19.2 | 315 |
| `uuid` range | 3.5 / 578.5 | 3.4 / 577.0 | 2.3 / 571.1 | 585.4 | 9.1, 5.7 | 168 |
| `uuid` page load | 13.8 / 199.0 | 12.0 / 164.1 | 12.0 / 164.1 | 163.7 | 24.2, 21.9 | 449 |
| `uuid` insert | 2.4 / 10.0 | 2.4 / 9.4 | 2.4 / 9.4 | 9.0 | 5.2, 4.7 | 82 |
| `wide` list | 2.9 / 28.6 | 2.0 / 26.9 | 2.0 / 26.9 | 26.7 | 6.1, 3.6 | 90 |
| `wide` join | 5.5 / 80.3 | 4.0 / 78.0 | 4.0 / 78.0 | 78.1 | 11.4, 10.4 | 187 |
| `wide` range | 2.1 / 228.4 | 1.7 / 229.3 | 1.3 / 229.3 | 177.2 | 7.0, 2.4 | 102 |
| `wide` page load | 9.9 / 37.1 | 7.1 / 35.4 | 7.1 / 35.4 | 34.9 | 14.1, 11.4 | 256 |
| `wide` insert | 1.9 / 8.6 | 1.4 / 8.1 | 1.4 / 8.1 | 7.6 | 3.3, 2.4 | 54 |
| `documents` list | 8.6 / 65.0 | 8.6 / 65.7 | 8.6 / 65.7 | 56.1 | 15.6, 15.6 | 280 |
| `documents` join | 3.0 / 41.2 | 3.0 / 41.3 | 3.0 / 41.3 | 41.3 | 8.5, 7.5 | 134 |
| `documents` range | 1.0 / 19.5 | 1.0 / 18.9 | 1.0 / 18.9 | 31.7 | 3.9, 2.0 | 59 |
| `documents` page load | 14.4 / 90.8 | 14.2 / 90.6 | 14.2 / 90.6 | 81.0 | 24.5, 21.8 | 467 |
| `documents` insert | 1.7 / 5.3 | 1.7 / 5.3 | 1.7 / 5.3 | 4.1 | 2.8, 2.7 | 52 |

The other changes hardly move these operations, which were already at their dependency depth. In particular **the 22 rounds of W4 on `chat` were a misreading**:
`Server-Timing` counts waits, and the page load had 13 serial rounds after the manifest's. `SCHEMA=chat NODES=1 bench/run wake-storm --count 400 --rate 25 --mix 0,0,2,1,1`
on 6 cores gave these p50 / p99 in ms, one run each. The second run is at `149858c`, which also has changes outside runahead.

| Class | Start | Later | Roofline |
|---|---|---|---|
| W3 | 116 / 282 | 122 / 271 | 97 / 294 |
| W4 | 428 / 524 | 408 / 538 | 412 / 669 |
| W5 | 211 / 309 | 149 / 265 | 130 / 283 |

### What failed in this work

- **Accepting a rewrite that reads the same trees in the same order.** With SQLite 3.40, a left join turned a seek in a recursive CTE into a full scan of the same index:
  2,850 extra GETs. The key size of each search is now compared too.
- **Assuming 20 rows for a `LIMIT` that is no integer literal,** and stopping there: `LIMIT 60.0` took 30 rounds.
- **Calling a miss sequential if the pass had read its sibling at any time** took dense probes for scans: 20 rounds instead of 13 for one insert with an empty cache.
- **A pass after a quarter of the pending pages** made joins 2 to 8% faster for 50% more passes. A storm is short of CPU, so it stays at half.
- **8 MiB of images kept between passes, and remembering parents within one pass,** each changed the instructions by less than 3%. Removed.

## CPU on a node

At the full peak runahead took 10.6% of a node's CPU, and 13 to 16% on a saturated node. `uuid` and `chat` overloaded a machine in the wake storm.
All figures of this section are from a machine with a load of two to three times its cores, so latencies are omitted and CPU times are high.

### Wakes

`wake-storm --count 300 --rate 30 --seed 1` on one node with 3 threads and the 2 GB files, one run each, before the changes below. A class's cell is waits / GETs
from `Server-Timing`. The store's GETs include packs and hedges.

| Schema | W1 | W2 | W3 | W4 | W5 | All | Store GETs | MB | Node CPU ms, at 30 and 100 wakes/s |
|---|---|---|---|---|---|---|---|---|---|
| `uuid` | 3.4 / 4.2 | 1.1 / 1.4 | 11.7 / 230 | 22 / 161 | 4.3 / 10.7 | 6.1 / 60 | 83 | 3.4 | 17.8, 22.6 |
| `chat` | 3.0 / 3.5 | 1.0 / 1.3 | 7.4 / 43 | 22 / 112 | 4.4 / 13 | 5.2 / 22 | 47 | 3.1 | 11.9, 14.1 |
| `wide` | 3.7 / 5.1 | 1.1 / 1.3 | 9.0 / 96 | 13 / 35 | 4.4 / 9.6 | 4.8 / 23 | 39 | 2.7 | 12.5, 11.7 |

| Percent of the node's `perf` samples at 100 wakes/s | `uuid` | `chat` | `wide` |
|---|---|---|---|
| Kernel | 41 | 38 | 36 |
| zstd | 10 | 14 | 15 |
| SQLite's own code, for both connections | 5.5 | 8.4 | 12.5 |
| Page reads of passes | 11.8 | 8.0 | 4.7 |
| Of those, lookups and decoding in the storage engine | 8.2 | 4.8 | about 3 |
| The rest of runahead, with polling and starting GETs | 2.9 | 3.2 | 2.7 |

So runahead is at most a fifth of a wake, and the cost follows the GETs. Each change below is by itself, in millions of instructions per cold operation under Callgrind,
with 8 keys on 150 MB files. Operations that a change does not affect vary by up to 2%.

| Change | Operation | Without runahead | Before | After |
|---|---|---|---|---|
| A speculative write uses the images that the pass has decoded | `chat` insert | 8.4 | 15.2 | 13.2 |
| Pages without an outline do not count towards the retained outlines | `uuid` range | 143 | 200 | 194 |
| An insert or update parses only its tables and their parents | `wide` insert | 11.9 | 20.4 | 16.3 |

A changed parent key leads to hidden child tables. The whole schema is therefore loaded if a pass finds no miss in the running row change: at most 4 rounds instead of 25 in the test.

### A saturated worker

While 16 or more queries wait for admission on a worker, a program's first two misses start no pass. That costs a cold statement at most two rounds.
Four nodes of one thread ran side by side, each offered `peak --databases 600 --wakes-per-minute 520 --reads 36000 --writes 960 --reads-per-request 10 --seconds 30
--ramp-seconds 20 --seed 1`. CPU time in passes is the thread's clock around each pass, capped at 3 ms because a pass can yield.

| | Passes | Percent of the node's CPU | Failed reads, of 114,000 requests | Failed commits, of 30,500 | Waits per commit |
|---|---|---|---|---|---|
| Without | 10,689, 10,700 | 8.1, 8.5 | 33,612, 47,792 | 1,301, 2,869 | 0.08 |
| **With** | 3,316, 3,327 | 3.5, 3.5 | 19,108, 29,471 | 563, 1,566 | 0.10 |

The failures depend on each node's share of the machine, so only the CPU figures are reliable.

### Awake databases

About one request in 25 has a miss, and the speculative connection was closed after 16 programs without one. Each program also explained its statements again, and each
pass repeated the warm point reads of the pipeline. The load is the same with `--databases 400 --wakes-per-minute 260 --reads 15600 --writes 420` and two threads, one run each.

| Change | Percent of the node's CPU in passes |
|---|---|
| None | 9.3 |
| Close the connection after 512 warm programs | 9.0 |
| The same, and keep up to 32 plans that have no `LIMIT` or rewrite | 8.1 |
| Skip queries that an earlier pass ran without a miss | 8.5 |
| **All, with the changes for wakes** | 7.3 |

Peak RSS was 1,113 MiB before and 1,112 after, and waits and GETs per read and commit are within 3%. A query that reads only the synthetic pages of an earlier one has no
miss either, so SQLite's cache is emptied after each of a pass's first three cold queries. Without that, two queries with a common subquery took 5 rounds instead of 3.

**Rejected: provisional plans.** A query without `JOIN` or `LIMIT` ran as a lookup of one row, and was explained only if it missed more pages. That saved 0.09 to 0.14 million
of a cold lookup's 2.4 to 11.9 million instructions, and needed a way to withdraw a statement's misses. Retained plans cover awake databases more simply.

## Migrations

61 more statements ran on the schema of the application test. Most were within two rounds of their dependency depth, but schema changes had no runahead at all.
A pass now runs a statement that reads the same pages. Cells are rounds / GETs before and after, with text keys.

| Statement | The pass runs | One page per GET | 64 KiB blocks |
|---|---|---|---|
| `CREATE TABLE ... AS` with 40 rows | Its query | 42 / 42, 2 / 42 | 41 / 41, 2 / 17 |
| `INSERT ... SELECT` of those into a temporary table | Its query | 42 / 42, 2 / 42 | 41 / 41, 2 / 17 |
| `CREATE INDEX` on 5,000 rows | `count(*)` without an index | 131 / 454, 1 / 454 | 4 / 9, 1 / 2 |
| `DROP TABLE` with 20,000 rows | `DELETE` | 237 / 2,329, 5 / 2,329 | 22 / 24, 5 / 12 |
| `chat` at 150 MB: `CREATE INDEX` on `members` | | | 14 / 164, 1 / 367 |
| The same on `messages` | | | 10 / 160, 7 / 155 |
| `DROP TABLE mentions` | | | 421 / 1,425, 253 / 953 |

The index on `members` takes more GETs because they are exact, whereas read-ahead fetches the whole file in large ranges.

## Long statements

A query that read table rows through an index became serial after about 1,100 rows on the 2 GB `chat` file, with constant latencies.
The search for a page's parent was quadratic, and used up the cost limit of a pass. Cells are rounds, with 100 ms per GET and a cache that holds the file.
Each row adds to the one before it.

| Change | 3,000 rows | 8,000 | 20,000 | CPU s for 20,000 | `uuid` at 150 MB: a quarter of the tasks |
|---|---|---|---|---|---|
| Without runahead | 2,859 | 7,047 | 14,574 | | 9,077 |
| Before | 1,854 | 5,996 | 13,399 | 1.5 | 6,145 |
| Keep parents in LRU order, once each, with bounds on their children's numbers | 6 | 1,053 | 8,584 | 1.8 | not run |
| Double the cost limit after waits of 1, 2, 4 and 8 s | 6 | 24 | 63 | 2.8 | 5,123 |
| Evict parents beyond 8 MiB instead of ending the pass | 6 | 24 | 63 | 2.7 | 164 |
| **Pay for the longer pass by the wait, not from the budget** | 6 | 32 | 77 | 3.8 | 172 |

The doubling alone gave 112, 4,350 and 11,760 rounds. The last row is slower here, but it also covers a statement whose first pass reaches the limit before any miss, and it
does not delay the program's next statement. GETs are 4 to 5% fewer than without runahead, and a third fewer on `uuid`. A full scan of `messages` keeps its 42 rounds and 4.1 to
4.5 s of CPU time. The instructions of the benchmark's operations are within 2%.

A pass also failed once a sort or subquery exceeded 2 MB, because it has no temporary storage. These now stay in its 16 MiB of memory: at most 45 rounds instead of 315 in the test.

On a real node with the profile `standard`, one run each, 3,000 rows took 4.2 s before and 0.7 s after, so constant latencies had overstated the problem at that size.
20,000 rows reached the timeout of 60 s before, and took 7.9 s after. With [descending read-ahead](large-operations.md), the last 200,000 rows took 0.4 s instead of 32 s.

The wake storm on `chat` is unchanged by these three sections: side by side, 13.4 and 13.0 ms of CPU time per wake, with 21.7 GETs and a p99 of 444 and 449 ms.

## Open

- A join from parents to children under a `LIMIT` assumes one child per parent: 50 to 56 GETs on `shop`, where 34 are needed.
- The range of `uuid` needs its 570 GETs, because its pages are scattered. That of `wide` takes 229 against 177.
- Some statements are worse than in the first design: an `IN` list with a filter, a sort and a `LIMIT` (71 extra GETs against 33), `GROUP BY` through an index with a `LIMIT`
  (5 / 32 against 4 / 4), and an uncorrelated `NOT EXISTS` that rejects 20 rows (4 rounds against 2).
- `EXISTS` with a filter fetches every candidate row. A key from `random()` costs a round per row, and all pages of such rows are serial in a `WITHOUT ROWID` table.
- A `DELETE`, a `REPLACE`, a trigger, a view or a virtual table makes the speculative connection parse the whole schema. The real connection always does: 7.7 million
  instructions on `wide`.
- A packed page is decoded once for the pass and once for the real read, which is about 2% of a node's CPU. One outline costs the decoding of its whole section, 3% on `uuid`.
- Still about serial: `ORDER BY random() LIMIT n`, a function that fails on NULL such as a column as the label of `json_object()`, `REPLACE ... SELECT` into integer keys,
  and `DROP INDEX` (764 rounds on `chat` at 150 MB).
- A long pass's tables of page numbers, estimated at 16 MiB at most, are not charged to the memory budget, and its sort of up to 16 MiB cannot yield.
- A pass starts at the beginning of the statement. If the cache has evicted pages that the statement already read, passes stop making progress.
- Passes do not see the writes of earlier statements in the transaction, temporary tables or uncommitted schema changes.
