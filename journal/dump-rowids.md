# Dumps whose rowids matter

## Problem

A plain `.dump` renumbers each table without `INTEGER PRIMARY KEY` from 1, and does not show whether that changed a rowid. Other tables keep their copies of the old ones (R6).

## Options

| Option | Outcome |
|---|---|
| Refuse or warn whenever a table is renumbered | That is every plain dump of a schema with a text key or a join table, such as Prisma's and Drizzle's. Users would pass the option by habit. |
| Restore the rowids from the index | It works only if the index covers every row, and nothing says which table it belongs to. A wrong guess is silent. |
| Accept an index whose ids all exist in some table | Any large table with the keys 1 to n would vouch for it. |
| Accept an index whose ids are 1 to k | A contentless index keeps the entries of deleted rows, so it can be dense while its table was not. |
| Refuse on evidence in the schema, and accept on equal sets of rowids | Chosen. |

## The evidence

- A contentless index or an R*Tree exists to be joined by rowid, so it is evidence by itself. It passes if a table has exactly its ids. A coincidence remains possible: an index with the ids 1 to n, and another table with n rows.
- A trigger counts only if one statement both names `NEW.rowid` or `OLD.rowid` and writes another table. The common `UPDATE t SET updated_at = ... WHERE rowid = NEW.rowid` stores no rowid.
  The authorizer could not tell them apart, because it reports the reads and writes of all triggers of an event together.
- A view counts if it reads the rowid and another table. The authorizer resolves that.
- Both count only if they follow an `INSERT`, as in every dump. A hand-written script that defines its trigger first computes the copies from the new rowids.

A column that only the application fills has no evidence: its values are ordinary integers. `VACUUM` may renumber such rowids in SQLite too.
