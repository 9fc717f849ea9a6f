# An index on a math function depends on the node's CPU (ops-49)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** After a failover to a node without FMA, lookups through an index on `cos()` missed 28 of 50,000 rows, and import refused the export.
- **Cause:** The guest called the host's C library, which selects its implementation by CPU features.
- **Attempt:** From format level 3, the guest's own library computed these functions, and such indexes were rebuilt.
- **Why it was undone:** It caused [sql-100](sql-100-export-with-math-index-is-corrupt.md) and [sql-101](sql-101-acosh-of-negative-number.md), and an imported `CHECK (b = cos(a))` failed. These needed no second kind of CPU.
- **Fix:** The file header has a fingerprint of the library, and such an index is stale where that differs ([math-functions.md](../math-functions.md)).
- **Tests:** `indexes/math-index-survives-other-cpu.js`, `tests/sql/math_fingerprint_test.cc`.
- **Open:** A `STORED` value can differ from its expression on another CPU (`open/ops-49`). [No result suits every host](../remaining-sqlite-behaviours.md#the-last-bit-of-a-math-function-ops-49).
