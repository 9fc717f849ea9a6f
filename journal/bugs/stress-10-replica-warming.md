# A warming read outlived its client and its database

Found by the independent check under overload.

## Symptom

A replica's node used all its low-priority threads 75 s after the database was deleted.

## Cause

The background copy of a read had no stop token, no deadline, and no check of its replica.

## Fix

It stops when its replica closes, or after `request_timeout`. The next miss continues from the cached pages. Its slot and its copy of the request are charged to the database. It cannot use the client's stop token, because most clients leave as soon as the primary has answered.

## Tests

`stress-10`.

## Cost

A read that takes over 10 s needs several runs to warm a replica.
