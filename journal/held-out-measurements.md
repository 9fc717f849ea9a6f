# Wake storms on the held-out schemas

`chat` was the held-out schema of [the earlier comparison](idle-machine-measurements.md#wakes). It missed its targets and was then used for tuning,
so `helpdesk` and `metering` replaced it. These runs came after tuning had ended.

**Both held-out schemas meet W1 to W5 in every final run, as do `shop`, `wide`, `documents` and `chat`. `uuid` misses W3 in every run, and every class in one.**

## Method

The *baseline* is `8eedd37`, demand paging with hedged requests, and *final* is `81341d5`. Both used SQLite 3.53, the final `wakedb-bench`, and their own
`wakedb store`. Three nodes with default settings, the store (plain HTTP, on tmpfs) and the generator shared a fresh, dedicated guest with 32 AMD EPYC
virtual cores and 125 GiB, whose host has other tenants. There was no warm-up run. Times are in ms, and misses are bold.

On the first machine the commits alternated, baseline first, three times:

    export TMPDIR=/dev/shm
    SCHEMA=helpdesk bench/run wake-storm --count 4000    # baseline; then metering and shop
    SCHEMA=helpdesk bench/run wake-storm --count 25000   # final; then metering and shop
    SCHEMA=wide bench/run wake-storm --count 4000        # final; then documents

A second machine repeated this sequence with a build of `bacd6bc`, whose `src/` and `bench/` are those of `81341d5`. Its time limit was reached after
the third `uuid` run, so the other three scenarios have two runs each.

    background="--background-reads 5000 --background-commits 500"
    SCHEMA=uuid bench/run wake-storm --count 25000       # then chat
    bench/run wake-storm --profile throttled --count 20000 --rate 334 --mix 30,30,0,0,10 $background
    WAKEDB_MEMORY_LIMIT=2GiB bench/run wake-storm --rate 1250 $background

Every run is listed, except seven trials of the script with at most 300 wakes at 50 MB. All 33 storms exited with status 0: no operation failed, no answer
was wrong, the writes were read back, and the cold check passed with no wake lacking a GET.

## W1 to W5

The databases have 2 GB and the rate is 417/s. **The baseline, `wide` and `documents` have 4,000 wakes,** which last under 10 s and leave about four samples
above the p99 of W4 and W5. The others have 25,000. Cells are p50 / p99.

| Database | Run | W1 | W2 | W3 | W4 | W5 | All, p99 | Max |
|---|---|---|---|---|---|---|---|---|
| `helpdesk` | Baseline 1 | 152 / 247 | **170** / **2,693** | 1,472 / **2,785** | 1,770 / **3,213** | 679 / **856** | 2,953 | 3,280 |
| `helpdesk` | Baseline 2 | 147 / 240 | **163** / **2,575** | 1,334 / **2,693** | 1,690 / **3,146** | 659 / **845** | 2,961 | 3,305 |
| `helpdesk` | Baseline 3 | 148 / 235 | **163** / **2,592** | 1,351 / **2,726** | 1,648 / **3,129** | 650 / **814** | 2,911 | 3,188 |
| `helpdesk` | Final 1 | 71 / 147 | 35 / 95 | 135 / 258 | 266 / 416 | 141 / 255 | 332 | 651 |
| `helpdesk` | Final 2 | 65 / 117 | 31 / 63 | 122 / 182 | 246 / 330 | 132 / 230 | 293 | 370 |
| `helpdesk` | Final 3 | 65 / 117 | 31 / 62 | 120 / 186 | 246 / 337 | 131 / 226 | 290 | 385 |
| `metering` | Baseline 1 | 137 / 210 | **149** / **1,254** | 1,051 / **1,283** | 2,068 / **2,449** | 331 / **498** | 2,206 | 2,698 |
| `metering` | Baseline 2 | 136 / 212 | **149** / **1,262** | 1,042 / **1,288** | 2,064 / **2,542** | 340 / **478** | 2,215 | 2,581 |
| `metering` | Baseline 3 | 134 / 211 | **149** / **1,246** | 1,046 / **1,288** | 2,059 / **2,391** | 342 / **477** | 2,215 | 2,641 |
| `metering` | Final 1 | 72 / 118 | 28 / 59 | 113 / 185 | 277 / 368 | 136 / 237 | 319 | 421 |
| `metering` | Final 2 | 72 / 119 | 29 / 59 | 114 / 187 | 278 / 373 | 136 / 240 | 325 | 428 |
| `metering` | Final 3 | 72 / 118 | 28 / 58 | 113 / 184 | 276 / 376 | 136 / 232 | 326 | 451 |
| `shop` | Baseline 1 | 136 / 213 | **147** / **1,804** | 963 / **1,854** | 1,191 / **1,367** | 287 / 401 | 1,799 | 1,971 |
| `shop` | Baseline 2 | 137 / 207 | **150** / **1,795** | 981 / **1,858** | 1,191 / **1,376** | 286 / 400 | 1,783 | 1,936 |
| `shop` | Baseline 3 | 136 / 207 | **147** / **1,799** | 977 / **1,858** | 1,191 / **1,351** | 280 / 418 | 1,795 | 1,969 |
| `shop` | Final 1 | 63 / 114 | 28 / 57 | 101 / 195 | 195 / 275 | 118 / 223 | 233 | 308 |
| `shop` | Final 2 | 62 / 111 | 28 / 59 | 102 / 191 | 191 / 263 | 118 / 219 | 232 | 298 |
| `shop` | Final 3 | 63 / 114 | 28 / 58 | 100 / 195 | 194 / 268 | 119 / 228 | 233 | 326 |
| `wide` | Final 1 | 77 / 153 | 32 / 77 | 150 / 247 | 240 / 324 | 132 / 233 | 290 | 414 |
| `wide` | Final 2 | 77 / 150 | 33 / 76 | 155 / 262 | 246 / 345 | 137 / 230 | 295 | 475 |
| `wide` | Final 3 | 78 / 156 | 33 / 87 | 156 / 283 | 242 / 416 | 135 / 251 | 298 | 455 |
| `documents` | Final 1 | 79 / 206 | 33 / 64 | 137 / 315 | 341 / 525 | 129 / 217 | 418 | 570 |
| `documents` | Final 2 | 78 / 215 | 33 / 65 | 138 / 300 | 348 / 558 | 131 / 230 | 436 | 644 |
| `documents` | Final 3 | 78 / 200 | 33 / 65 | 139 / 299 | 341 / 500 | 129 / 231 | 428 | 556 |
| `chat` | Final 1 | 71 / 119 | 33 / 67 | 113 / 247 | 389 / 490 | 142 / 245 | 442 | 547 |
| `chat` | Final 2 | 71 / 117 | 32 / 64 | 111 / 238 | 387 / 487 | 142 / 239 | 436 | 527 |
| `uuid` | Final 1 | 115 / **835** | **57** / **602** | 376 / **2,835** | 608 / **2,475** | 208 / **929** | 1,871 | 5,528 |
| `uuid` | Final 2 | 92 / 172 | 41 / 96 | 255 / **608** | 465 / 665 | 166 / 290 | 562 | 1,776 |
| `uuid` | Final 3 | 90 / 168 | 41 / 93 | 256 / **902** | 438 / 807 | 160 / 283 | 562 | 2,767 |

The roofline is the median over the final runs. It excludes hedging, so a measured p99 can be lower.

| p99 | W1 | W2 | W3 | W4 | W5 | All | Minimal rounds |
|---|---|---|---|---|---|---|---|
| Target | 250 | 130 | 450 | 900 | 450 | | |
| Roofline, `helpdesk` | 186 | 101 | 223 | 457 | 240 | 353 | 2.9 |
| Roofline, `metering` | 187 | 101 | 220 | 499 | 282 | 388 | 3.1 |
| Roofline, `shop` | 188 | 101 | 255 | 455 | 240 | 354 | 2.9 |
| Roofline, `wide` | 185 | 101 | 255 | 414 | 238 | 318 | 2.8 |
| Roofline, `documents` | 231 | 101 | 234 | 543 | 239 | 422 | 3.4 |
| Roofline, `chat` | 202 | 101 | 292 | 670 | 283 | 525 | 3.8 |
| Roofline, `uuid` | 187 | 101 | 330 | 543 | 283 | 425 | 3.3 |

Costs are means per wake, with hedges. A storm of 25,000 outlasts `idle_timeout`, so its costs include the sleeps of about half its databases, and neither
they nor its RSS compare directly with a storm of 4,000. RSS is the largest node's peak, including set-up. Only the first `uuid` run had retries: 202.

| Database | Run | Seed | Rounds | GETs | MB read | $ per million | Node CPU ms | Lateness p99 | Writes read back | RSS, MiB |
|---|---|---|---|---|---|---|---|---|---|---|
| `helpdesk` | Baseline 1 | 1425147282 | 33 | 77.9 | 3.2 | 37.4 | 20.5 | 3.0 | 389 | 1,747 |
| `helpdesk` | Baseline 2 | 3620107542 | 33 | 78.4 | 3.4 | 37.6 | 17.0 | 1.1 | 406 | 1,748 |
| `helpdesk` | Baseline 3 | 2001202717 | 33 | 78.1 | 3.4 | 37.5 | 16.4 | 0.9 | 373 | 1,772 |
| `helpdesk` | Final 1 | 163520704 | 4.2 | 40.8 | 2.8 | 27.0 | 17.3 | 2.2 | 2,496 | 13,134 |
| `helpdesk` | Final 2 | 4165477555 | 4.2 | 41.9 | 2.7 | 27.5 | 12.8 | 1.1 | 2,459 | 13,226 |
| `helpdesk` | Final 3 | 1653646452 | 4.2 | 41.3 | 2.7 | 27.3 | 12.6 | 1.1 | 2,560 | 13,225 |
| `metering` | Baseline 1 | 1222555870 | 28 | 63.1 | 1.7 | 31.5 | 10.6 | 0.6 | 426 | 1,605 |
| `metering` | Baseline 2 | 697164246 | 28 | 62.0 | 1.7 | 31.1 | 10.8 | 0.7 | 423 | 1,588 |
| `metering` | Baseline 3 | 497902088 | 29 | 64.7 | 1.8 | 32.1 | 11.4 | 0.6 | 404 | 1,621 |
| `metering` | Final 1 | 3233825660 | 4.7 | 42.0 | 1.1 | 27.7 | 8.8 | 0.7 | 2,481 | 8,233 |
| `metering` | Final 2 | 4143962105 | 4.8 | 43.0 | 1.1 | 28.0 | 9.2 | 0.7 | 2,461 | 8,265 |
| `metering` | Final 3 | 3669878027 | 4.8 | 42.3 | 1.1 | 27.6 | 9.2 | 0.7 | 2,564 | 8,300 |
| `shop` | Baseline 1 | 803676645 | 24 | 54.5 | 1.6 | 28.0 | 10.6 | 0.8 | 395 | 1,562 |
| `shop` | Baseline 2 | 1781673049 | 24 | 54.9 | 1.6 | 28.2 | 10.5 | 0.6 | 411 | 1,581 |
| `shop` | Baseline 3 | 2914149286 | 23 | 53.6 | 1.6 | 27.8 | 9.8 | 0.6 | 453 | 1,549 |
| `shop` | Final 1 | 4015373593 | 3.5 | 27.0 | 1.9 | 21.6 | 8.6 | 0.7 | 2,560 | 8,858 |
| `shop` | Final 2 | 4259375112 | 3.6 | 27.4 | 1.9 | 21.8 | 8.2 | 0.7 | 2,624 | 9,045 |
| `shop` | Final 3 | 121001095 | 3.6 | 27.3 | 1.9 | 21.6 | 9.0 | 0.9 | 2,479 | 9,022 |
| `wide` | Final 1 | 1397467457 | 4.9 | 52.2 | 2.8 | 27.1 | 13.3 | 1.1 | 382 | 4,629 |
| `wide` | Final 2 | 4286409656 | 4.7 | 51.3 | 2.8 | 26.8 | 13.8 | 1.2 | 419 | 4,595 |
| `wide` | Final 3 | 3351666819 | 4.8 | 50.2 | 2.8 | 26.4 | 14.3 | 1.6 | 432 | 4,574 |
| `documents` | Final 1 | 3487346667 | 5.2 | 41.4 | 2.2 | 22.8 | 10.3 | 1.0 | 419 | 3,652 |
| `documents` | Final 2 | 1090293728 | 5.3 | 42.1 | 2.2 | 23.1 | 11.4 | 1.2 | 433 | 3,792 |
| `documents` | Final 3 | 12789441 | 5.3 | 42.8 | 2.2 | 23.4 | 11.9 | 1.3 | 377 | 3,678 |
| `chat` | Final 1 | 1376266797 | 5.2 | 53.6 | 3.2 | 32.2 | 14.9 | 1.2 | 2,431 | 15,104 |
| `chat` | Final 2 | 1221393834 | 5.1 | 53.0 | 3.2 | 32.0 | 13.8 | 1.0 | 2,549 | 15,114 |
| `uuid` | Final 1 | 9913006 | 6.5 | 103.7 | 3.4 | 52.2 | 31.5 | 4.5 | 2,484 | 18,823 |
| `uuid` | Final 2 | 1365276598 | 6.4 | 117.8 | 3.2 | 57.8 | 21.6 | 2.2 | 2,479 | 18,759 |
| `uuid` | Final 3 | 2684865080 | 6.4 | 122.3 | 3.3 | 59.7 | 21.7 | 2.3 | 2,527 | 18,766 |

- The median p99 of all wakes fell from 2,953 to 293 ms on `helpdesk`, from 2,215 to 325 on `metering`, and from 1,795 to 233 on `shop`.
- `chat` no longer overloads this machine. Its earlier storm of 25,000 had p99s of 6 to 31 s and 92 GETs per wake.
- **`uuid` still needs 42,000 to 50,000 GETs/s,** and a W3 wake reports 270 GETs. By run, the p99 was 1,174, 316 and 361 for the list, 2,051, 492 and 640 for
  the join, and 4,068, 1,082 and 1,191 for the range. Whether the nodes, the store or the shared cores are the limit was not determined.
- On each machine the first storm of 25,000 was the slowest of its schema, with 1.4 times the CPU time on `helpdesk` and 1.5 times on `uuid`. The earlier
  comparison showed the same on `shop`. The cause was not investigated.
- The virtual cores waited for the host for a total of 96, 16 and 6 s in the baseline sequences of about 95 s, and 13, 35 and 61 s in the final ones of
  about 515 s. On the second machine they waited 57, 13 and 7 s in 725, 684 and 211 s.

## W7 and three times the peak rate

Both use `shop` and the final commit. W7 has 20,000 wakes at 334/s on `throttled`. The overload has 25,000 at 1,250/s with `memory_limit` at 2 GiB.
Cells are p50 / p99.

| | W7, run 1 | W7, run 2 | Overload, run 1 | Overload, run 2 |
|---|---|---|---|---|
| Seed | 1401048727 | 3637467728 | 1693532078 | 1939078432 |
| W1 | 63 / 113 | 63 / 114 | 232 / 7,483 | 201 / 5,872 |
| W2 | 28 / 57 | 28 / 57 | 123 / 7,483 | 98 / 5,872 |
| W3 | | | 1,191 / 9,529 | 1,067 / 7,550 |
| W4 | | | 2,609 / 11,140 | 2,085 / 9,261 |
| W5 | 119 / 215 | 119 / 215 | 602 / 8,305 | 494 / 6,073 |
| All wakes | 49 / 171 | 49 / 169 | 317 / 8,925 | 251 / 7,248 |
| Max | 261 | 267 | 13,944 | 13,257 |
| Roofline of all, p99 | 190 | 190 | 354 | 352 |
| Wakes answered per second | 324 | 330 | 930 | 1,022 |
| Other reads before | 0.2 / 0.5 | 0.2 / 0.5 | 0.2 / 0.6 | 0.2 / 0.6 |
| Other reads during | 0.3 / 1.6 | 0.3 / 1.7 | 4.8 / 204 | 3.5 / 171 |
| Other commits before | 45 / 85 | 45 / 88 | 44 / 87 | 45 / 93 |
| Other commits during | 45 / 88 | 45 / 86 | 86 / 1,162 | 84 / 1,078 |
| Retries of wakes, reads, commits | 0, 0, 0 | 0, 0, 0 | 10,820, 2, 52 | 7,366, 0, 26 |
| Early sleeps | 0 | 0 | 22,038 | 21,073 |
| Rounds | 2.0 | 2.0 | 13 | 13 |
| GETs | 10.4 | 10.4 | 48.3 | 49.2 |
| MB read | 1.4 | 1.4 | 2.4 | 2.5 |
| $ per million | 17.4 | 17.3 | 31.2 | 31.4 |
| Node CPU ms | 6.8 | 7.1 | 17.6 | 16.3 |
| Lateness p99 | 0.6 | 0.7 | 2.8 | 2.7 |
| RSS, MiB | 6,260 | 6,115 | 1,627 | 1,617 |

W7 is met in both runs. Costs here include the background load.

In the overload, every wake was answered and RSS stayed within the limit. **The awake databases are not isolated from it: their commit p99 rose 12 to 13 times,
and their read p99 about 300 times.** A wake also took 13 rounds instead of 3.6. The rate and the memory limit were not varied separately.
