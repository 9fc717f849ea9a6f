# A response that took longer than `http_io_timeout` to download was cut off

Found by the independent checks of the clients (client-11) and of overload (stress-15).

## Symptom

A client that read steadily got 11.5 of 28 MB on every attempt.

## Cause

The whole body, or a whole chunk of a cursor, had one deadline.

## Fix

Each 256 KiB has its own deadline.

## Tests

`client-11-*.js` and `stress-15-*.js` in `tests/regressions`.

## Cost

A slow reader holds its response in memory for longer.
