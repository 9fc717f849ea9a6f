# Faults of SQLite 3.53.4 that its later versions correct (R4, open)

- **Found by:** an independent check (a model), which compared wakedb with SQLite's development version.
- **Symptom:** Wrong rows for unusual but valid SQL, a table out of rowid order after an upsert, and an FTS5 index that missed rows after `secure-delete`.
- **Cause:** Each patch states its own.
- **Fix:** In part: the patches from `distinct-skip-with-nulls` on in `src/sandbox/guest/patches/series`.
- **Tests:** `later-releases.js`, `optimizations.js` and the cases of secure-delete in `virtual-tables.js`, all in `tests/regressions/sql/cases`, fail without them. No failing case is left in the repository.

## An upgrade

On 2027-01-10, Debian and conda-forge had nothing newer than 3.53.4, and sqlite.org was not reachable. SQLite has since released 3.53.7, 3.54.1 and 3.55.0, so the earlier conclusion that there is nothing to upgrade to held only for those sources.

## Patches that were withdrawn

A first attempt read SQLite's later commits, replayed the tests that they added, and wrote 23 patches. An independent review found that 17 of them restate SQLite's own corrections, and that five or six stem from its reports of crashes and memory errors.
The project copies no code and takes no input from such reports, so those 18 were removed, with the tests of the latter kind. The five that remain are our own corrections of wrong rows.

## The second attempt

The cases of the withdrawn patches that gave wrong rows were debugged again from their bytecode and the source of 3.53.4 alone, without those patches or any later SQLite. That gave 13 patches, from `in-descending-index-null` on.
They also correct two new finds ([a descending index](check-703-not-in-ignores-null.md), [secure-delete](check-702-fts5-matches-next-term.md)) and the collation of a correlated subquery.

| Decision | Rejected | Cost |
|---|---|---|
| A row value's `DISTINCT`, aggregate, limited or compound subquery runs unchanged, and the searched columns are copied from its result | No index for those: `(a, b) IN (SELECT a, max(b) ... GROUP BY a)` is common. Removing `DISTINCT` and `LIMIT` for a superset: no such rule holds for a bare column of `max()`. | A second transient index |
| Choosing a rowid clears the cursor's search result | No reuse of search results in any upsert with triggers: it hides the cause | None |
| `IN` and an index search copy an operand whose register they do not own | A copy only for subqueries: a grouped column and `excluded` were converted too, which the cases did not show | One instruction for each search with such an operand |
| An aggregate computes an indexed expression that has an affinity or a collation | Keeping both in the replacing column: more code in each reader of an expression | `sum(CAST(...))` with `GROUP BY` can read the table's row |

Native debug builds ran 29,880 random row-value queries against a form that cannot search: none differed, and 75 of 15,760 without the patches.
Of about 56,000 random queries of a tester's generator, 546 changed to the result without indexes, and none changed otherwise.

## What remains

The tests of about 60 later commits still differed with the first attempt's 23 patches, and were not run again. Some differences are new features or formatting. Many are faults, most often in collations and affinities across subqueries and outer joins, JSON subtypes, `RANGE` frames with fractions, and the vocabulary tables of FTS.
One fault can damage an index on `jsonb()` of a value that the same statement has edited. Its correction changes that function's bytes, so it needs a new function revision.
Only an upgrade ends the search.
