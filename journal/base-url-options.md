# Options in the base URL

## Problem

Prisma, Better Auth and Payload write their own SQL and headers, so an application could not ask for a replica. It controls only the URL and the token.
`@libsql/client` refuses unknown query parameters, which leaves the path.

## A default staleness bound

Two regions 120 ms apart, the `s3` profile, unmodified Prisma 7.11 and Better Auth 1.7. Medians of 21 calls from the other region, in two alternating runs on a busy machine:

| | Plain URL | `max-staleness-ms/1000/` |
|---|---|---|
| A Prisma page of four queries | 502, 506 ms | 13.3, 11.2 ms |
| `getSession()` | 252, 251 ms | 10.7, 3.5 ms |
| Reads that missed the `create()` just before them | 0 of 60 | 0 of 60 |
| Sessions that were missing just after their sign-up | 0 of 16 | 0 of 16 |

The last two rows are no promise. The owner pushes a commit when it answers the write, so the two usually reach the region together.

| Question | Choice | Why |
|---|---|---|
| Treat it as the header? | No: it replaces only "linearizable" | A header also caps comments, bounds an open transaction's snapshot, and gives a concurrent transaction a stale one. Prisma's transactions did not choose that. |
| Keep it in the stream's state? | No | The next request can have another token. The claim is read by the node that executes the request, and the URL's bound travels beside the forwarded request. `base_url` repeats only the URL's. |
| A floor per node and database, for reading one's own writes | Not built | It would hold only while a balancer happens to pick one node, and a guarantee that tests never break is worse than none. |
| Below format level 4 | Ignored over HTTP | Without [stream URLs](stream-urls.md), `libsql` loses its session at each write. A node of 0.3.0 ignores the claim, which is stricter. |

## Unique violations

| Library | Tests | Can a server satisfy it? |
|---|---|---|
| Prisma 7.11 | The numeric `rawCode` of the error or its cause | No. `@libsql/client` copies only `code` and `message` from a response. |
| Payload 3.97 | `code === "SQLITE_CONSTRAINT_UNIQUE"` | Yes |
| The test suite of `@libsql/client`, and applications written for it | `code === "SQLITE_CONSTRAINT"` | Yes, but not together with Payload: it is the same field. |

So the extended code is the option `extended-error-codes/`. The receiving node derives it from SQLite's message, which leaves the result events unchanged and works with an older primary.
That cannot tell a primary key from a unique index. Payload expects both as `UNIQUE`.
