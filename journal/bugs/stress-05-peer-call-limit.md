# One database used up the limit on peer calls

Found by the independent check under overload.

## Symptom

Nine large forwarded writes got the forwarded reads of all other databases refused.

## Cause

All calls of a thread shared 256 MiB until their handlers returned.

## Fix

A forwarded query or stream request leaves that limit when its handler starts, which charges its bytes and its fiber to the database. Calls under 32 KiB are limited only by number.

A node also refuses to start if `max_request_bytes` or `max_result_bytes` exceeds 63 MiB. Such a request worked on the owner and failed through other nodes.

## Tests

`stress-05`. The check of the settings has no test.

## Cost

None.
