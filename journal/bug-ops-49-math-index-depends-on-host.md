# An index on a math function depends on the node's CPU (ops-49, open)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** After a failover to a node without FMA, lookups through an index on `cos()` missed 28 of 50,000 rows, and import refused the export.
- **Cause:** The guest called the host's C library, which selects its implementation by CPU features.
- **Attempt:** From format level 3, the guest's own library computed these functions, and such indexes were rebuilt.
- **Why it was undone:** The independent check of the SQL fixes found that this library differs from glibc in the last bit of 3% to 14% of results.
  An export then failed a native `integrity_check`, and 0.2.0 missed 30 of its 1,000 rows (sql-100). An imported `CHECK (b = cos(a))` failed.
  `acosh()` also returned numbers for negative arguments (sql-101). These needed no second kind of CPU.
- **Tests:** `open/ops-49`, and the scripts of sql-100 and sql-101.
