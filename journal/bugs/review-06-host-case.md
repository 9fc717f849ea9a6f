# The case of `Host` selected the database

Found by the independent review against specifications.

## Symptom

`Host: Shop.localhost` got 404 for database `shop`. For a database `Shop`, the result depended on whether the client converted the host to lower case.

## Cause

The first label was used unchanged, although a host is case-insensitive.

## Fix

The label is converted to lower case.

## Tests

`tests/regressions/streams/host-label-ignores-case.js`.

## Cost

A name with an upper-case letter needs the base URL or `x-namespace`.
