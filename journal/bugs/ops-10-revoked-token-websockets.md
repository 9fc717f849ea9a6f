# A revoked token used up its database's share

Found by the independent check of the operator's tools.

## Symptom

A deleted database's token filled the stored SQL of the name's next database.

## Cause

Only the execution of SQL checked revocations.

## Fix

The authenticator checks the revocation times that its node knows (R6). A `hello` or a refused query reads the manifest in the background; waiting would add a round trip to a wake. A connection that stays busy with an invalid token stops reading after 10 s and closes.

A revocation or deletion [sends its time to the nodes](ops-07-cursor-outlives-revocation.md), which closes idle connections. On a node that missed it, an idle connection lasts until such a read.

## Tests

The script `ops-10`, and `Revocation.RestartedNodeLearnsOfItFromARefusedQuery`.

## Cost

At most one GET per name and node in 30 s.
