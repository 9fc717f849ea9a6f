# The prompt deleted tabs and invalid UTF-8 from pasted SQL

## Found by

The independent check of the clients.

## Symptom

A pasted `(body<TAB>TEXT)` created the column `bodyTEXT`.

## Cause

libedit's emacs map leaves the tab unassigned, and `ReadCharacter` skipped invalid bytes.

## Fix

The tab inserts itself. An invalid byte stays invalid in the line, so its statement is refused as in a script.

## Tests

"the prompt keeps pasted tabs, and refuses input that is not UTF-8" in `tests/cli/shell.test.js`.

## Cost

None.
