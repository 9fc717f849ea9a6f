# A statement's own hint discarded the session's token

## Found by

The independent check of the clients.

## Symptom

A session wrote 2 and then read 1 with an older `min_token` comment. A `max_staleness_ms` comment failed as "given twice".

## Cause

A comment's token replaced the header's, and `@wakedb/client` prepends a comment of its own.

## Fix

The server applies the highest token and the lowest bound of the headers and all leading comments.

## Tests

The regression script `client-10`, and `FreshnessHintsTest.UsesTheStricterBoundOfTwoComments`.

## Cost

None.
