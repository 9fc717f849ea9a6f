# A temporary write with json_each() read a replaced view despite its bound (client-130)

- **Found by:** the independent check of the stream fixes. It is a regression of the fix of client-122.
- **Symptom:** On an outdated snapshot, `INSERT INTO staged SELECT a FROM rate` copied the rows of a replaced view over `json_each()`.
- **Cause:** A statement that opened a JSON table and no other table counted as no read of the main database. A view need not open a table.
- **Fix:** SQLite marks a statement when it expands a view of the main database, also in a trigger. That counts as a read.
- **Cost:** One comparison for each view when a statement is compiled.
- **Test:** `freshness/json-view-obeys-bound.js`.
