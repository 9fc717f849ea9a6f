# A relocation, fork or restore never finished over a slow link

Found by the independent check of the operator's tools.

## Symptom

Over a steady link of 3.5 MB/s, each attempt to relocate 275 MB downloaded 420 MB and failed after 2 minutes. At 1 MB/s, a fork or restore into a history entry of 6 MB always got 503.

## Cause

A GET had 1 s plus its size at 5 MB/s. It was then aborted although its body was arriving, and repeated from the start. Only uploads could postpone their deadline.

## Fix

The GETs of a relocation's layers and of large history records continue until their body stalls for 10 s, and are not hedged while it arrives. The relocation's PUTs postpone their deadline like those of a flush.
A fork with large records has `write_statement_timeout` to store them. The GETs of queries keep their timeouts, which protect them from one slow connection.

## Tests

`ops-28-slow-link-never-finishes-relocation`, `ops-28-slow-link-never-finishes-fork`, `HttpClient.OnlyADownloadThatMakesProgressPostponesItsDeadline`.

## Cost and limits

Such a fork or restore can outlast `request_timeout`, and a restore [held the write lock](ops-28-slow-restore-blocks-writes.md) meanwhile. It notices that its client has gone between two parts of 4 MiB.
A takeover still repeats a slow GET with twice the time, so it finishes but downloads several times its tail.
