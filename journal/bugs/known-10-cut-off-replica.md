# A replica that was cut off served a revoked token

Found by the reproduction of the known issues.

## Symptom

Reads with only a commit token succeeded 65 s after the revocation.

## Cause

Such a read had no staleness bound.

## Fix

R5 caps the staleness of reads with a revocable token at 30 s.

## Tests

The script `known-10`, and `tests/server/authenticator_test.cc`.

## Cost

Such reads get 503 once the replica has reached neither the owner nor its bucket for 30 s.
