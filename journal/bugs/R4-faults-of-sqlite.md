# Faults of SQLite 3.53.4 that its later versions correct (R4, open)

- **Found by:** an independent check (a model), which compared wakedb with SQLite's development version.
- **Symptom:** Wrong rows for unusual but valid SQL, a table out of rowid order after an upsert, and an FTS5 index that missed rows after `secure-delete`.
- **Cause:** Each patch states its own.
- **Fix:** In part: the patches from `distinct-skip-with-nulls` on in `src/sandbox/guest/patches/series`.
- **Tests:** `tests/regressions/sql/cases/later-releases.js` fails without them. The scripts `open/R4-*` show faults that remain.

## An upgrade

On 2027-01-10, Debian and conda-forge had nothing newer than 3.53.4, and sqlite.org was not reachable. SQLite has since released 3.53.7, 3.54.1 and 3.55.0, so the earlier conclusion that there is nothing to upgrade to held only for those sources.

## Patches that were withdrawn

A first attempt read SQLite's later commits, replayed the tests that they added, and wrote 23 patches. An independent review found that 17 of them restate SQLite's own corrections, and that five or six stem from its reports of crashes and memory errors.
The project copies no code and takes no input from such reports, so those 18 were removed, with the tests of the latter kind. The five that remain are our own corrections of wrong rows.

## What remains

The tests of about 60 later commits still differed with all 23 patches. Some differences are new features or formatting. Many are faults, most often in collations and affinities across subqueries and outer joins, JSON subtypes, `RANGE` frames with fractions, and the vocabulary tables of FTS.
One fault can damage an index on `jsonb()` of a value that the same statement has edited. Its correction changes that function's bytes, so it needs a new function revision.
Only an upgrade ends the search.
