# The JSON of results exceeded `memory_limit`

Found by the independent check under overload.

## Symptom

Ten `SELECT *` peaked at 3,010 MiB with a limit of 2,048 MiB (stress-02). Slow clients took a forwarding node to 2,507 of 1,024 MiB (stress-16).

## Cause

Only the binary results were reserved, on the executing node and until the program ended. Their JSON is up to 16 times as large.

## Fix

The node that encodes computes a bound of the JSON's size, and reserves it until the response is sent, for pipelines, cursors and WebSockets. Written bytes stay charged to the database but leave the reserved total, which would otherwise count them twice and get others refused. A refusal is 429 for a read, 413 if it can never fit, and 504 otherwise. A write's response of up to 1 MiB is never refused.

## Tests

`stress-02` (1,003 MiB), `stress-16` (635 MiB) and `ResponseMemory.*`.

## Cost

Results are decoded twice. A forwarded stream's response is chunked from 1 MiB.
