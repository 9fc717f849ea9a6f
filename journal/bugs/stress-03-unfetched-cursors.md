# Unfetched cursors got every database refused

Found by the independent check under overload.

## Symptom

One idle WebSocket connection kept a node above 95% of `memory_limit`.

## Cause

Cursor entries were charged to no database, and closing a cursor kept its buffer.

## Fix

Entries are reserved before they are encoded, and freed when the cursor is done or closed. Queued requests, expanded SQL and unsent responses are charged too. A finished cursor does not expire: it holds only its own database's share.

## Tests

`stress-03`.

## Cost

None.
