# Reading a night's recordings

## Problem

A real trial of 120 rounds cost 13 times as much to analyze as the synthetic one that we had benchmarked. `--resume` and the HTML
report analyzed one recording after another, which extrapolated to 44 minutes for a night. New rules then doubled the cost.

## One analysis

The figures are CPU seconds from single profiles on a busy machine, with the quick compiler unless they say otherwise.

| Change | Before | After |
|---|---|---|
| Cache the markers of a round, not of one step | 10.2 (optimizing) | 0.3 |
| Do not start the optimizing compiler for one trial: compilation | 8.0 | 1.1 |
| FastCSV instead of Commons CSV, on 44 MB | 2.6 | 1.4 |
| gzip level 4 with the filtered strategy (2.38 MB to 2.31 MB) | 0.47 | 0.17 |
| Clients in pages, and numbers parsed in place: a warm analysis, side by side (optimizing) | 0.85 to 1.15 | 0.80 to 1.04 |

Hashing each file once, listing a node's runs of acks once and subtracting without a complement removed 0.45, 0.2 and 0.1 s
from the profile. `verify` of a full trial in format 2 now takes 4.7 to 4.9 core-seconds against 8.5 to 10.0 at `df14437`, in three
alternating runs on idle cores. Its wall time stayed at 3.7 s.

## Not analyzing again

| Option for `--resume` | 299 trials on 8 cores | Decision |
|---|---|---|
| Trust `campaign.json` or `result.json` | not built | An edit would hide a loss |
| Analyze in parallel | 91 s and 1,145 MiB | The fallback |
| Cache each summary, and hash the recording | 5 s and 229 MiB | Chosen |

`summary.json` holds the summary, the digests of the recording and the result, and a checksum over those and the build's
version. It resists damage and edits exactly as well as `SHA256SUMS` does: neither is signed. Any mismatch leads to the analysis.
`report` uses the cache too, and `verify` never does.

The worst gap was unexpected. The HTML report has room for all 300 attempts of a clean night, and analyzed each again: 59 s. Parsing
the `result.json` that the cache vouches for made that 12 s.

## A night

`taskset -c 0-7 benchmarks/run night --trial DIR --nights 10` copies one real trial of 200 million writes. These are two runs on a
machine with a load average of 23 to 126. The copies share their files, so the disk is not measured: a real night has 3.5 GB to read.

| Command | Seconds |
|---|---|
| `analyze`; `verify`, of one trial | 3.3, 5.3; 2.8, 6.3 |
| `writes` of one round; of 36 million writes (one run each) | 2.2; 14.4 |
| `status` | 1.1, 1.9 |
| `verify` of the night | 43, 57 |
| `report` as text; in every format | 1.9, 3.3; 7.2, 12.8 |
| `report` of ten nights in every format (one run) | 22 |
| `--resume`, until the last trial starts | 5.1, 5.2 |

## With `compare`

The template was a trial of 206 million writes in 120 rounds, with a recording of 11 MB. Each cell is wall and CPU seconds on 8 cores, at a load average of 43 to 122.

| Command | One night | Ten nights |
|---|---|---|
| `status` | 1.9; 2.4 | Takes one campaign |
| `report` as text | 4.1; 12 | 12.5; 49 |
| `report` in every format | 13.4; 45 | 30; 101 |
| `verify` | 79; 339 | Not run |
| `compare`, of two | 12.7 to 14.1; 67 to 76 | Takes two |

`compare` does the work of `report` on two nights, and took six times its CPU on one. The launcher gave it only the quick compiler, which has no intrinsic for
SHA-256. With the optimizing one it takes 3.9 to 4.1 s and 15 to 16 CPU seconds, in three alternating runs.

`verify` takes 1.1 CPU seconds per recording, and is now the slowest by far. It analyzes each one by design. The benchmark's own `verify` had failed with exit code 4,
because its copies lacked the conclusions that the checker adds to a result's `trial`.
