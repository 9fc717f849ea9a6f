# A key file with a PEM key lost its base64url keys

## Found by

The independent check of the operator's tools.

## Symptom

After the documented concatenation of an old base64url key and a new PEM key, every token of the old key got 401.

## Cause

`ParsePublicKeys` ignored all other text once it had found a PEM block.

## Fix

Each line outside the PEM blocks that is a base64url key counts. Other lines stay ignored, because existing PEM files can have explanatory
text.

## Tests

The regression script `ops-06`, and `JwtTest.ReadsRawKeysBesidePemKeys`.

## Cost

None.
