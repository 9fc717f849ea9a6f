# RIGHT JOIN dropped rows of a table with a stale key (sql-43)

The independent check of the core found that `RIGHT` and `FULL JOIN` lost rows of a stale `WITHOUT ROWID` table inside a transaction.
SQLite searches for each row of that table by its key, as in sql-53. [The same fix](sql-50-stale-index-check.md) covers both:
the join fails with an error until the rebuild, which it starts, has finished.

The test is the script `sql-43`.
