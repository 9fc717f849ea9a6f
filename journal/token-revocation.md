# Ending a database's tokens

## Problem

A JWT names a database, and a node checked only its signature, expiry and name. After `DELETE` and `PUT` of one name, the old tenant's token read
and wrote the new tenant's data. A leaked token could be ended only by rotating the cluster's key, with two rolling restarts.

## Options

| Option | Cost per wake | Why not |
|---|---|---|
| Put the database id in the token | None | Tokens are signed offline with libSQL's claims, often before the database exists. Every issuer would have to change. |
| A revocation object per name, read by the receiving node | 1 GET on each node that receives a request, and a cache with an expiry | A cache delays revocation, and without one each request costs a GET. |
| A list of all revocations on every node | None | It grows with every deletion, forever, and a starting node must load it. |
| **A time in the manifest, compared with `iat` by the executing copy** | None; one comparison per query | Chosen. |

The manifest is already the first read of a wake and of a replica. Because the time is constant for a primary's epoch and for a replica's life, it needs
no lock and no push message: a revocation ends the epoch, like any other change of settings.

## What the first design missed

- **Another bucket.** A name that is created again in another region has a different tombstone. Copying the time only into the new manifest loses it
  if that creator stops after it has moved the catalog entry, so it goes into the tombstone first (R1).
- **A late subscription.** A replica can read the manifest before a revocation, and subscribe to the epoch after it. It would then be fresh forever
  without reading the manifest again (R3; `token_revocation.pml` finds it in 2,150 states).
- **The other direction.** A cut-off replica of the deleted database accepts the *new* tenant's token, whose `iat` is later. The staleness bound is now at
  most the token's age (R4). The cost: while the primary region is down, a replica refuses tokens issued since, unless the read has a commit token.
- **Whole seconds.** `iat` is rounded down, so a token made just after the response looked older than the revocation. Rounding the revocation down
  instead would keep the tokens of its last second. The response waits for the next second, except in development mode.
  A [margin for clock skew](final-check.md#fourth-check-of-020) makes that 1 s on average.
- **`iat` in milliseconds**, a common mistake, would be later than every revocation. An `iat` over a minute ahead counts as absent.

Tokens for all databases are exempt: they are meant to open databases created later, and deleting one name must not lock the platform out of it.

Checked and already safe: cached pages and wake pack entries are bound to layer names, which contain the database id; a baton's request is
authorized with its own token; forks and imports register a name through the same code as a creation.
