# JVM options by role

## Problem

At `e77c9385`, compiler threads took 63 of a five-minute trial's 360 CPU seconds, and it used 1.07 times the CPU per write of 0.3.0.

## What was tried

Fourteen trials ran at once, on two cores each of an idle 32-vCPU machine: 297 s, `kill-9`, eleven rounds and two workers. Each changed one option per role.
Two unchanged trials agreed within 2 s per role. "Late" is the user time in the last 100 s, in ms per second, which decides an hour's trial. Kernel time did not depend on any option.

| Role | Variant | User (s) | Compiler (s) | Late | PSS (MB) |
|---|---|--:|--:|--:|--:|
| Workers | Unchanged | 32.4 | 32.7 | 93 | 148 |
| | The quick compiler only | 51.0 | 2.8 | 167 | 127 |
| | A: C2 only for the worker's, adapters' and network's packages | 41.9 | 24.1 | 122 | 151 |
| | B: A with `FreqInlineSize=60`, `InlineSmallCode=800`, `MaxInlineLevel=6` | 46.8 | 7.8 | 144 | 141 |
| | A without uncommon traps | 41.2 | 19.0 | 126 | 146 |
| | C: limits of 35, 500 and 3, and no loop unrolling | 38.1 | 12.3 | 117 | 142 |
| Nodes | Unchanged: the quick compiler | 55.6 | 11.0 | 180 | 352 |
| | Thresholds times 0.5 | 52.0 | 13.6 | 169 | 363 |
| | `C1MaxInlineSize=70`, `C1InlineStackLimit=20` | 52.2 | 22.7 | 162 | 371 |
| | C2 as in C, only for the state and the log | 68.7 | 17.2 | 213 | 372 |
| | C2 as in C, with 30 times its thresholds | 63.4 | 19.6 | 195 | 373 |
| | `-Xms96m`, which saves 1.6 s of garbage collection | 57.2 | 10.9 | 176 | 390 |
| Ledger | Unchanged: the quick compiler | 12.4 | 1.5 | 34 | 136 |
| | C2, thresholds times 0.2 | 7.5 | 19.9 | 14 | 167 |
| | The same with the limits of C | 9.2 | 7.7 | 21 | 165 |
| | No huge pages | 15.1 | 1.5 | 42 | 127 |
| | `NewSize=2m`, `-Xms8m` | 13.3 | 1.5 | 35 | 122 |
| Agent | Unchanged | 7.2 | 11.2 | 15 | 119 |
| | The quick compiler only | 8.7 | 1.5 | 26 | 93 |
| | C2 only for the read's packages | 9.9 | 3.4 | 26 | 103 |
| | The limits of C | 8.3 | 4.8 | 20 | 101 |

Every variant that saves compile time in five minutes loses more than that in the night's 56, except perhaps in the agent. The compiler's cost falls mainly with
fewer JVMs: [one worker](single-worker.md) and [shared ledger JVMs](ledger-hosts.md).

A second series had one worker, 324 s and ten trials at once. Its machine waited a quarter of the time for its host's CPUs, so only large differences count.

| Role | Variant | User (s) | Compiler (s) | Late | PSS (MB) | Kept |
|---|---|--:|--:|--:|--:|---|
| Agent | Unchanged | 10.9 | 18.5 | 23 | 119 | |
| | The inlining limits of C | 11.3 | 6.9 | 25 | 108 | for a single trial of the built-in database; a campaign's agent runs its code for many trials |
| Ledger | Unchanged | 14.4 | 2.0 | 40 | 145 | |
| | `NewSize=2m`, `-Xms8m` | 14.8 | 1.9 | 40 | 126 | yes, and in the manager: 43 to 37 MB |
| | Also no huge pages | 16.8 | 2.0 | 48 | 118 | no |
| Command | Unchanged | 10.1 | 2.1 | 22 | 101 | |
| | A small heap that grows slowly, and a trimmed native heap | 10.5 | 2.1 | 23 | 86 | for `trial`; garbage collection rose by 0.7 s |
| Controller | The ledger's small heap and Netty's unpooled allocator | 15.1 | 2.4 | 38 | 66, from 78 | no: its heap grows with the rounds anyway |
| Worker | Default compile thresholds | 31.4, from 29.3 | 16.6, from 27.1 | 96, from 92 | 74 | no: it was still compiling |
| Nodes under `pause` | The quick compiler | 63.6 | 6.5 | 193 | 294 | |
| | C2, thresholds times 0.2 | 42.3 | 86.6 | 109 | 355 | no |
| Nodes under `full-partition` | The quick compiler | 61.3 | 6.6 | 189 | 280 | |
| | C2, thresholds times 0.2 | 42.1 | 92.3 | 108 | 351 | no |

We had guessed that the nodes could keep optimized code under faults that kill nothing. But the varied rounds of those faults still restart a node 0.2 to 0.4 times per
round, and the compiler's 70 ms per second late in the trial used up nearly all of the 82 that its code saved.
