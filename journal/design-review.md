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

Beyond these searches, only the B-tree code, the pack writer and the request path of `src/database` were read in full.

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

## Left

| Finding | Reason or next step |
|---|---|
| `src/database` has about 50 files at its top level, and they and its three subdirectories include each other. | Split it into `primary/`, `routing/` and `administration/`, with `database_service` on top. The move would have conflicted with all work in progress. |
| `PrimaryManager` resolves owners, admits wakes, rotates streams and drains. | Extract the resolution with that split. |
| `Primary::BeginActivity` and `PrimaryManager::AdmitWake` return `shared_ptr<void>` as a guard. | A named move-only type would be clearer. |
| `scheduled_request.h` has its own delay loop. | Its delay grows by 4, not 2. |
| Replica maintenance yields every 64 entries, and primary maintenance uses `TimeSlicer`. | Unifying them changes scheduling, so it needs a measurement. |
| `bench` has its own JSON string encoder. | It is 10 lines, and the server's is in `src/server`. |
| The models and the log tests say "taker" for the node that takes over. | No standard term is as short. |
