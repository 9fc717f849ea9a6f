# Faults of SQLite 3.53.4 that its later versions correct (R4, open)

- **Found by:** an independent check (a model), which compared wakedb with SQLite's development version.
- **Symptom:** Wrong rows for unusual but valid SQL, a table out of rowid order after an upsert, an FTS5 index that missed rows after `secure-delete`, and 500 for two kinds of query.
- **Cause:** Each patch states its own.
- **Fix:** The patches from `row-value-in-subquery` on in `src/sandbox/guest/patches/series`. SQLite's commit messages named the faults.
- **Cost:** These no longer use an index: a row value `IN` a subquery with `EXCEPT`, with `DISTINCT` and `LIMIT`, or with `min()` or `max()` beside a column that is not grouped; and an `OR` on a table to the left of a `RIGHT JOIN`.
- **Tests:** `tests/regressions/sql/cases/later-releases.js`. All its cases fail without the patches, except the last three. Those are for memory errors that changed no result here.
  18,203 statements from 206 of SQLite 3.53.4's own test files gave the same results with and without the patches.

## An upgrade

On 2027-01-10, Debian and conda-forge had nothing newer than 3.53.4, and sqlite.org was not reachable. SQLite has since released 3.53.7, 3.54.1 and 3.55.0, so the earlier conclusion that there is nothing to upgrade to held only for those sources.

## What remains

The tests that SQLite has added since 3.53.4 were replayed, without those that need a damaged file, a setting of its shell or another encoding.

| Tests | Differences |
|---|---|
| Its SQL scripts: about 800 checks | 205 before the first 22 patches, and 179 after them |
| Its Tcl files: 371 scripts | In 63 commits after them |

Some differences are new features or formatting. Many are faults, most often in collations and affinities across subqueries and outer joins, JSON subtypes, `RANGE` frames with fractions, and the vocabulary tables of FTS.
`open/R4` shows one wrong answer.
One fault can damage an index on `jsonb()` of a value that the same statement has edited. Its correction changes that function's bytes, so it needs a new function revision.
The others can be patched in the same way, but only an upgrade ends the search.
