# `REGEXP` was wrong for a class that ends in a hyphen (txn-507)

- **Found by:** an independent check (a model).
- **Symptom:** `'ABC' REGEXP '^[+-]?[0-9]+$'` was true, so a `CHECK` accepted invalid rows.
- **Cause:** SQLite's `regexp.c` reads `-]` as a range. It also folds neither escapes nor whole ranges, lets `$` consume the end, and applies a second quantifier to a part of the first one's code, so `^a+?$` did not match `aa`.
- **Fix:** From format level 5, `regexp_functions.c` compiles and matches patterns ([extension-revision.md](../extension-revision.md)).
- **Cost:** These results differ from libSQL's, so an export with an index on such a pattern needs `REINDEX` there. A pattern that ends in a backslash is now an error.
- **Tests:** `tests/e2e/function_references.test.js` compares 30,000 matches with JavaScript's `RegExp`. Also `sql/regexp-class-ends-in-hyphen.js`.
