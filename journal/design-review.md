# Design review

The parts were written in parallel, so the expected defects were repeated logic, colliding names and
documents behind the code.

## Method

| Check | Result |
|---|---|
| Includes between the directories of `src` | No cycle. They follow the order in `docs/architecture.md`. |
| File sizes | The largest source file has 412 lines. |
| Runs of 6 identical or same-shape lines | Of 78 pairs, the first 60 were examined. Nearly all are lists of constants or options. One is a real copy, of `ForwardingStore`. |
| Runs of 38 identical tokens | 14 pairs, including `ParseDecimal`. |
| Functions of one name in two files; callers of one library function; format offsets | The most productive: they found the HMAC, backoff and header copies, which share no text. |
| Types and inline definitions of one name and namespace | None in `src` or `bench`. Two names in `tests`. |
| Functions and constants in headers whose name appears nowhere else | None. This misses an unused overload. |
| Settings, defaults and metrics against `docs/`, in both directions | Two metrics had no row. |

Beyond these searches, the first review read only the B-tree code, the pack writer and the request path of `src/database` in full.

## Fixed

| Finding | Change |
|---|---|
| Wake packs and runahead each parsed B-tree headers, varints and schema rows. | `storage/btree_page.*` |
| Six files defined parts of SQLite's header, some under different names. Three checked the page size. | `storage/database_header.h` |
| Three HMAC wrappers and two constant-time comparisons. | `base/sha256.*` |
| Three strict decimal parsers. | `base/decimal.h` |
| The log repeated `Backoff`, in a second `RetryUntilDeadline` that retried other errors. | `runtime/backoff.h`, `RetryTransientErrors` |
| Three classes `wakedb::TestDatabase`, and `kEpoch` as both 1 and 7. No binary linked two of them. | Distinct names |
| Metaphors: vouch, verdict, forget, cool, blame. | Lease, suspect, invalidate, cold, attribute |

The page codec keeps its own loop over cells, in `storage/pack/interior_cells.cc`. It also needs the cells that a
split removed, and it has no page 1 to tell it the reserved bytes, so `BtreePage::ParseCell` does not fit.
The old and new parsers were compared on a file of 26,802 pages with random rowids and overflowing keys and schema
rows. They gave the same cells for all 1,162 interior pages, and the same 101 root pages.

## Second review, after the performance changes

A model that wrote none of the code read the lines added since 0.1.0 in `src`, `bench` and `tests`, and every `.cc` file of `src` that had
not changed. It did not read most unchanged headers, or the unchanged parts of changed files.

| Check | Result |
|---|---|
| Includes, also between the subdirectories of `src/database` and for `src/allocator` | None against the order in `docs/architecture.md` |
| File sizes | The largest has 453 lines. |
| Runs of 6 lines with one side added | 16 pairs. One is a real copy, in a test. The copies in `src` were again found only by reading. |
| Functions, constants and members named once; functions and documents that comments name | Nothing dead or missing |
| Switches that are off by default | All 7 state their gain, their cost, when to use them and a journal entry. |
| 112 settings with their defaults, and 73 metrics, against `docs/` | One metric had no row. |
| 28 variants each of a configuration and a credentials file, and 23 of a SQL script, for import and the shell | No silent misread. The credentials were only parsed, not used. |

| Finding | Change |
|---|---|
| `src/database` had 50 files that included each other, and `PrimaryManager` had four jobs. | Split before this review: eight subdirectories, and `PrimaryResolver` |
| `BlockCache` cached heap allocations, while elsewhere a block is part of a layer and the block cache is on disk. | `AllocationCache` |
| The HTTP client had a second `ConnectionPool`. | `IdleConnectionPool` |
| `slice_start_` was CPU time beside `slice_start_time_`. `IsListed` and `IsListing` suggested a store LIST. | `slice_start_cpu_time_`, `IsTakeoverCandidate`, `IsFindingCandidates` |
| The working set pack called a function in the tree pack's builder. | `pack/pack_pages.*` |
| Four places computed a block's size, and two codecs wrapped the signed varint reader. | `LayerIndex::GetBlockBytes`, `ByteReader::ReadSignedVarint` |
| A test named a default that had been reversed, and a comment said that sockets lack close-on-exec. | Corrected |
| The docs counted five collection scans instead of six, and allowed only static credentials. | Corrected |

## Third review, after the last performance changes

A model that wrote none of the code read most lines added to `src` since the second review. It did not read the outline and page codecs, most new headers of
`src/storage` and `src/sql/runahead`, or `bench`.

| Check | Result |
|---|---|
| Includes | None against the order in `docs/architecture.md` |
| File sizes | The largest has 453 lines. |
| Runs of 6 lines with one side added | 32 pairs, none identical. Of the 23 examined, all in `src` are lists of constants or fields. |
| Functions, constants and members named once; functions and documents that comments name | Nothing dead. One comment named a missing journal entry. |
| Switches that are off by default | All 7 state their gain, their cost, when to use them and a journal entry. |
| 114 settings with their defaults, and 74 metrics, against `docs/` and the changelog | The changelog's table lacked one setting. |
| 29 variants of a configuration file, and 23 of a SQL script, for import and the shell | No misread. Line ends and spaces inside a string literal are kept as written. |

| Finding | Change |
|---|---|
| `freshness_hints.cc` had its own rules for SQL comments and byte order marks. | `Tokenizer::ReadComment` |
| `execution_guard.cc` repeated the size of a fiber's stack and guard, 4 KiB too small. | The constants of `fiber_context.h` |
| `src/http` and the router each listed the API's monitoring paths. | `kMonitoringPaths` in `src/server` |
| The error for an inline comment in a credentials file named environment variables. | It names the key and the profile. |
| `LimitWindow::Verdict` brought back a metaphor. | Renamed |
| The docs said that a wake is refused before its first store request. For CPU and memory, that now follows the manifest read. | Corrected |

## Left

| Finding | Reason or next step |
|---|---|
| `Primary::BeginActivity`, `WaiterLimit` and the HTTP client's `BudgetCharge` use `shared_ptr<void>` as a guard. | A named move-only type would be clearer. The first is on the commit path, so it needs a measurement. |
| `scheduled_request.h` has its own delay loop. | Its delay grows by 4, not 2. |
| Replica maintenance yields every 64 entries, and primary maintenance uses `TimeSlicer`. | Unifying them changes scheduling, so it needs a measurement. |
| `bench` has its own JSON string encoder. | It is 10 lines, and the server's is in `src/server`. |
| The models and the log tests say "taker" for the node that takes over. | No standard term is as short. |
| `WriteQueue` has its own time slice, and the takeover prefetcher its own `RunConcurrently`. | The slice is fixed, not adaptive, and the prefetcher uses all workers. |
| `Worker` holds the event loop, timers and query admission. | They share one clock reading per fiber switch. |
| `ReadColumn`, `ExtractKeyPrefix` and `cell_columns.cc` each walk a record header. | They accept different malformed or truncated records, and two of them determine stored bytes. |
| The shell's splitter does not use `Tokenizer`. | It reads incomplete input line by line. |
| A lone CR does not end a `--` comment, as in SQLite. A script with CR line ends therefore ends at its first comment. | Changing it would alter valid SQL. |
