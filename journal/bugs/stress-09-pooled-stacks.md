# Deep stacks stayed resident in their pools

Found by the independent check under overload.

## Symptom

After a burst of deeply nested statements, an idle node stayed at 462 of 512 MiB and refused every wake.

## Cause

A pooled stack kept its touched pages, and a pool of under 128 stacks was never trimmed.

## Fix

`DiscardDeepPages` frees all but the top 64 KiB of a stack whose next page is not zero. It runs on every pooled stack under memory pressure, and when a fiber takes a stack. An unconditional `madvise` would cost a system call per request.

The stack inside an instance is still not charged. It is freed with its connection, which memory pressure closes.

## Tests

`stress-09`: the idle node holds 169 MiB.

## Cost

Starting a fiber reads 4 KiB.
