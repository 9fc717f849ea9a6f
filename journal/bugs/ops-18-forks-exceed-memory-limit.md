# Concurrent forks at a token exceeded `memory_limit`

Found by the independent check of the operator's tools.

## Symptom

128 forks of a 9 MB database peaked at 750 MiB with a limit of 512 MiB.

## Cause

Each fork loaded and copied all records of its history entry before it waited for any permit. An import likewise filled its first batch before its permit.

## Fix

`FindForkPoint`, which restores use too, takes one of four permits before it reads, and keeps it while it holds over 64 KiB of records. It stops at the part that has the target, checks the memory before each part, and shares the records instead of copying them. An import takes its permit from the size in its header, and a small one reserves memory.

## Tests

`ops-18`: the peak is 120 MiB. The change to imports has no test of its own.

## Cost

A node runs four such forks or restores at a time.
