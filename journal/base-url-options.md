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

## Tests with the real libraries

`tests/frameworks` has its own packages. `npm ci` took 100 s and 984 MB there, and the tests take 13 s, so they are not in `.ci/run`. Payload 3.90 and Mastra 0.24 are the last versions for Node 20.

A second reading of Prisma's adapter 7.10 confirmed the table above: it reads `rawCode` from the error or its cause, and the driver's decoder keeps only `message` and `code`.
Its other tests are on the start of the message, and none of them gives a constraint error.

Python's `libsql-client` is only on PyPI, which the test machine cannot reach, so it has no test. `@libsql/client` 0.1.6 uses the same endpoints.
It hung at a result of 5,000 rows, also against a server of three lines, so the tests replace its `fetch` package by a later version.

`bench/frameworks`, medians of 21 in milliseconds, with the nodes, the `local` store and the client on four cores of a loaded machine:

| Operation | Small | Large |
|---|---|---|
| Prisma, 10 or 500 rows with a relation: from 120 ms away | 252 | 260 |
| The same with a bound of 1 s | 8.5 | 18.7 |
| The same in the primary region | 8.2 | 18.6 |
| Better Auth's `getSession()`, without and with the bound | 254, 10.7 | |
| Payload, a page of 1 or 1,000 array rows: created, and refused as a duplicate | 20, 6.1 | 295, 216 |
| Mastra and LangChain, the 10 nearest of 100 × 384 or 2,000 × 1,536 | 5.3, 4.7 | 18.3, 12.0 |
| Hrana 1 and 2, a result of 1 or 5,000 rows | 2.3, 3.3 | 31, 34 |
| Hrana 1 and 2, a batch of 1 or 5,000 inserts | 4.7, 5.5 | 71, 112 |
| Chromium, 1 or 5,000 rows. The first request, with its preflight, took 24. | 6.3 | 32 |
| Listing 1 or 100 top statements | 3.3 | 3.8 |

The two Hrana columns use different versions of the driver, so they do not compare the protocols. With 5,000 rows, Prisma took 1,098 ms without the bound and 977 ms with it; that was not profiled.
