# An index on a math function depended on the node's CPU (ops-49)

- **Found by:** the independent check of the operator's tools.
- **Symptom:** After a failover to a node without FMA, lookups through an index on `cos()` missed 28 of 50,000 rows, and import refused the export.
- **Cause:** The guest called the host's C library, which selects its implementation by CPU features.
- **Fix:** From format level 3, the guest's own library computes these functions. Below it the host still does, because 0.2.0 nodes read the same indexes.
  Such an index is stale after that rise and after an import, so import and `verify` leave it to the rebuild. A stream with such a temporary index expires at the rise.
- **Cost:** A result's last bit can differ from that of 0.2.0 and of a native SQLite. Below level 3 the bug remains.
- **Tests:** the script `ops-49`, and `IndexValuesTest.FormatLevel3RebuildsAnIndexOnAMathFunction`.
