# A benchmark of applications' SQL on cold databases

## Problem

The wake storm's five classes were written together with the prefetchers, and they meet their targets. On schemas modelled on public applications,
19% of first requests took over 450 ms. To tune that, we need statements that the prefetchers were not written for, and for each a bound that does not
come from the product. [The manual](../docs/benchmarks-cold-sql.md) has the method.

## Decisions

**Dependent rounds.** Only the last option was built; the others were rejected on paper.

| Option | Objection |
|---|---|
| A number beside each query, as the wake storm has | It cannot cover generated statements, and its author can adjust it. It remains for recursive queries only. |
| Passes of a speculative execution until nothing misses | That is the product's own mechanism, so its blind spots would enter the bound. |
| Distinct B-trees in the page trace | A DELETE with 7 indexes would get 8 rounds where 3 suffice. |
| Nesting in `EXPLAIN QUERY PLAN` | It gives a star join the depth of a chain, and omits index maintenance. |
| Data flow over the bytecode, with the trace deciding which trees cost a round | Chosen. That DELETE gets 3, plus the wake and the commit. |

The first version made every index insertion depend on the new rowid, so a one-row INSERT had 4 rounds. The position of a rowid that exceeds all others
is known in advance, and it now has 3.

**Answers to writes** come from a VFS that keeps written pages in memory. A rolled-back transaction could not contain the migrations' own `BEGIN` and `COMMIT`,
and a copy of 2 GB per statement would take longer than most statements.

**Data** is generated by SQL, so that an application needs no C++. 2 GB takes 60 to 90 s of CPU time.

**Timeouts.** ba81c77 continues a statement after its client has left. When the fork was only deleted, the following operations showed several times their own
node CPU time. When the runner only waited for an idle node, one DELETE with a timeout of 30 s took 98 s. It now deletes the fork, then waits.

**The storms exclude operations that need over 1 MB:** 16 of 52 queries and 9 of 13 migrations at 2 GB. One 494 MB scan among 52 queries at 417/s would alone need 4 GB/s.

**The checker can fail.** After two UPDATEs of the imported source, a query and a migration's verification were both reported as wrong.

## ba81c77

Profile `s3`, 2 GB, seed 1, one run. One virtual machine with 8 AMD EPYC vCPUs: 4 for the node, 3 for the store and 1 for the generator.
The node therefore has half the cores that the wake targets assume. No answer was wrong.

| Scenario | Result | Target |
|---|---|---|
| `cold-sql`, first queries | 53.8% within 450 ms | 97% |
| `cold-sql`, all 65 | 52.3% within the bound; geometric mean ratio over 1.54; 7 timeouts at 20 s | 100% |
| `cold-writes`, FTS5 | 31/s, p50 5.4 s; local SQLite 1,347/s | half of local |
| `cold-writes`, 100 KB | 15 MB/s; local SQLite 175 MB/s | 100 MB/s |
| `cold-search --schemas 2 --statements 24`, 200 MB | 30 of 48 above the bound; the worst, a `DROP COLUMN`, has ratio 32 | none above the bound |
| `cold-deploy` | 19,592 of 20,000 answered within 60 s; p50 13.6 s; 15 ms of CPU and 1.3 MB per wake, for 18 KB needed | |
| `cold-storm --count 6000` | 1,354 answered within 60 s | |
| `cold-storm --rate 25 --count 750 --spike-factor 4` | p99 0.8 to 1.1 s before the spike and 7.8 s in it; 77 ms of CPU, 95 GETs and 4.7 MB per wake, for 382 KB needed | |

**97% is out of reach on this set.** Four queries exceed 450 ms even at their ideal time (`scan-large-table`, `relation-count-comments` and the two larger
retention deletes), which leaves 92.3%. The set deliberately holds every slow kind that is known, so it is harsher than a sample of real traffic.

`local_ms` varies between runs on this machine: it moved the bound of `scan-large-table` from 3.1 to 4.2 s. Compare times, not only ratios, for such statements.

| Operation | ms | Ratio | Rounds | True rounds | Fetched MB | Needed MB | Compressed MB | Local ms |
|---|---|---|---|---|---|---|---|---|
| commerce/migrate-update-all | > 20,000 | > 32.36 |  | 5 | 184 | 18.6 | 8.23 | 40.5 |
| commerce/migrate-drop-column | 14,712 | 29.95 | 552 | 4 | 92.7 | 10.1 | 4.98 | 35.5 |
| commerce/retention-delete-2000 | > 20,000 | > 29.14 |  | 5 | 124 | 19 | 8.99 | 74.2 |
| social/migrate-backfill-counter | > 20,000 | > 24.92 |  | 4 | 174 | 24.9 | 13.3 | 176 |
| commerce/retention-delete-5000 | > 20,000 | > 20.10 |  | 5 | 118 | 41.1 | 19.3 | 207 |
| commerce/migrate-drop-index | 8,575 | 19.34 | 320 | 4 | 67.3 | 7.76 | 1.61 | 13.9 |
| wiki/search-ranked | 6,923 | 13.44 | 240 | 5 | 24.1 | 1.22 | 0.616 | 6.3 |
| tracker/relation-count-comments | 14,359 | 12.84 | 439 | 3 | 413 | 59.8 | 18.2 | 349 |
| tracker/migrate-redefine-table | 6,603 | 11.84 | 152 | 3 | 159 | 12.3 | 5.66 | 117 |
| commerce/count-by-state | 3,819 | 11.49 | 82 | 2 | 64.7 | 7.75 | 1.62 | 58.4 |
| tracker/relation-count-projects | 5,170 | 11.32 | 120 | 3 | 169 | 25 | 5.38 | 53.3 |
| commerce/offset-page-with-total | 4,626 | 10.74 | 46 | 4 | 70.4 | 7.93 | 1.66 | 7.38 |
| wiki/migrate-foreign-key-check | > 20,000 | > 9.87 |  | 5 | 2,175 | 272 | 110 | 491 |
| wiki/search-snippets-with-join | 5,758 | 7.93 | 167 | 7 | 42.6 | 3.07 | 1.71 | 9.98 |
| commerce/scan-interleaved-table | 2,010 | 7.89 | 48 | 2 | 73.4 | 10.1 | 4.97 | 17.3 |
| social/migrate-replace-index | > 20,000 | > 4.18 |  | 3 | 1,257 | 35.2 | 21.6 | 2,206 |
| commerce/revenue-dashboard | 2,416 | 3.19 | 17 | 5 | 86.6 | 16.4 | 7.65 | 112 |
| tracker/migrate-index-large-table | 10,392 | 2.49 | 60 | 4 | 1,466 | 844 | 337 | 1,042 |
| commerce/retention-delete-100000 | > 20,000 | > 2.41 |  | 5 | 130 | 209 | 95.9 | 3,694 |
| wiki/migrate-remake-table | 4,365 | 2.30 | 73 | 6 | 132 | 13.5 | 6.96 | 634 |
| commerce/scan-large-table | 9,022 | 2.17 | 66 | 2 | 1,368 | 494 | 207 | 1,488 |
| commerce/category-page-narrow-rows | 790 | 1.93 | 27 | 4 | 14.8 | 1.77 | 1.03 | 2.5 |
| tracker/board-group-by | 758 | 1.86 | 10 | 4 | 11.1 | 1.65 | 0.917 | 2.1 |
| commerce/polymorphic-audit-trail | 525 | 1.74 | 4 | 3 | 7.48 | 0.43 | 0.264 | 0.588 |
| wiki/clear-expired-sessions | 877 | 1.64 | 13 | 5 | 33.1 | 3.14 | 1.87 | 14.1 |
| social/home-feed | 792 | 1.56 | 8 | 5 | 8.08 | 0.393 | 0.212 | 2.95 |
| wiki/window-top-articles | 506 | 1.54 | 13 | 3 | 13.6 | 1.89 | 0.996 | 12.6 |
| tracker/contains-search | 534 | 1.30 | 14 | 4 | 19 | 2.31 | 1.24 | 3.63 |
| wiki/search-prefix | 507 | 1.26 | 20 | 4 | 6.91 | 0.246 | 0.128 | 0.898 |
| wiki/annotate-count-and-subquery | 681 | 1.12 | 16 | 6 | 12.6 | 0.897 | 0.526 | 2.18 |
| tracker/relation-filter-some | 668 | 1.08 | 21 | 6 | 20.4 | 3.35 | 1.77 | 6.02 |
| social/user-posts-tags-nested-json | 485 | 0.96 | 13 | 5 | 2.9 | 0.422 | 0.22 | 3.3 |
| commerce/insert-event | 273 | 0.91 | 6 | 3 | 3.5 | 0.123 | 0.0585 | 0.148 |
| wiki/breadcrumbs-recursive | 175 | 0.87 | 2 | 2 | 0.739 | 0.0246 | 0.0124 | 0.0613 |
| wiki/tag-paginator | 325 | 0.76 | 9 | 4 | 26.6 | 2.25 | 1.25 | 11.5 |
| social/follow-suggestions | 307 | 0.75 | 8 | 4 | 6.74 | 0.778 | 0.406 | 3.93 |
| wiki/revision-history-overflow | 373 | 0.74 | 7 | 5 | 2.97 | 0.508 | 0.305 | 2.46 |
| social/delete-account-cascade | 598 | 0.73 | 11 | 8 | 20.1 | 2.22 | 1.36 | 10 |
| social/followers-narrow-rows | 292 | 0.72 | 11 | 4 | 4.97 | 0.43 | 0.275 | 1.91 |
| commerce/order-history-preload | 391 | 0.65 | 11 | 6 | 4.74 | 0.43 | 0.252 | 0.531 |
| social/post-nested-json | 317 | 0.62 | 12 | 5 | 1.89 | 0.217 | 0.138 | 7.08 |
| tracker/activity-feed | 314 | 0.62 | 9 | 5 | 4.22 | 0.77 | 0.454 | 4.18 |
| commerce/checkout-interactive | 296 | 0.59 | 5 | 5 | 3.32 | 0.123 | 0.0612 | 0.201 |
| tracker/nested-create-interactive | 237 | 0.59 | 8 | 4 | 1.96 | 0.139 | 0.0703 | 0.201 |
| social/tag-page-narrow-rows | 301 | 0.57 | 9 | 5 | 8.56 | 1.5 | 0.877 | 13.5 |
| social/profile-with-counts | 169 | 0.56 | 6 | 3 | 3.85 | 0.0655 | 0.0404 | 1.31 |
| tracker/migrate-add-column | 166 | 0.55 | 1 | 3 | 3.14 | 0.0123 | 0.00111 | 0.119 |
| social/migrate-create-table | 162 | 0.54 | 1 | 3 | 1.12 | 0.00819 | 0.00104 | 0.306 |
| commerce/also-bought | 268 | 0.53 | 12 | 5 | 6.2 | 0.758 | 0.434 | 1.51 |
| tracker/count-assigned | 104 | 0.52 | 4 | 2 | 3.23 | 0.0164 | 0.00698 | 0.0491 |
| tracker/labels-many-to-many | 305 | 0.51 | 13 | 6 | 10.6 | 0.676 | 0.378 | 1.28 |
| wiki/attachments-large-values | 144 | 0.48 | 6 | 3 | 1.19 | 0.418 | 0.314 | 0.393 |
| wiki/migrate-rename-column | 190 | 0.47 | 1 | 4 | 0.662 | 0.0246 | 0.00385 | 0.883 |
| commerce/order-eager-load | 227 | 0.45 | 8 | 5 | 1.66 | 0.086 | 0.0538 | 0.109 |
| wiki/edit-article-interactive | 303 | 0.43 | 7 | 7 | 1.06 | 0.143 | 0.0762 | 0.638 |
| wiki/recent-changes-prefetch-related | 253 | 0.42 | 15 | 6 | 12.9 | 0.569 | 0.325 | 1.95 |
| social/liked-posts-keyset-page | 125 | 0.41 | 6 | 3 | 5.28 | 0.238 | 0.14 | 0.993 |
| tracker/find-unique | 122 | 0.41 | 3 | 3 | 3.29 | 0.0287 | 0.013 | 0.129 |
| social/global-feed-with-viewer-state | 153 | 0.38 | 7 | 4 | 1.76 | 0.197 | 0.108 | 1.46 |
| tracker/issue-include-relations | 263 | 0.33 | 11 | 8 | 4.81 | 0.164 | 0.097 | 0.455 |
| commerce/migrate-add-reference | 157 | 0.31 | 2 | 5 | 2.21 | 0.0287 | 0.00688 | 0.345 |
| social/like-batch | 93.2 | 0.31 | 3 | 3 | 2.47 | 0.0696 | 0.0462 | 0.328 |
| social/trending-tags | 121 | 0.30 | 5 | 4 | 8.75 | 0.336 | 0.118 | 4.18 |
| tracker/cursor-page | 183 | 0.26 | 8 | 7 | 5.87 | 0.279 | 0.163 | 1.65 |
| wiki/session-user-article | 177 | 0.25 | 8 | 7 | 1.96 | 0.0901 | 0.0582 | 0.415 |
