# Vector functions returned other bits than libSQL's

- **Found by:** a comparison with libSQL. Who ran it first is not recorded.
- **Symptom:** libSQL missed rows in an exported index on a distance, and `CHECK (d = vector_distance_cos(...))` failed in both directions.
- **Cause:** The kernel summed in 16 lanes, and libSQL adds in order. SQLite 3.53 also parses and prints a few decimal numbers differently from libSQL's 3.45.
- **Fix:** 424b326e adds in order, and converts decimals as libSQL does. See [the design](../vector-search.md#distances) and [the cost](../vector-search.md#result). That change caused [core-601](core-601-vector-index-misses-rows-after-upgrade.md), so the new results start at format level 5 (4590cb4d).
- **Tests:** "distances have the same bits", "decimal text is rounded in the same way" and "distances that ... has stored are valid in the other", in `tests/e2e/libsql_functions.test.js`.
