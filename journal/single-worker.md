# One worker for a long trial

## Problem

At `e77c9385` the workers took 43% of a trial's CPU, and a fifth of that was the JIT compiler. Both workers compiled the same
code, woke up every millisecond and sent their own ledger entries. One thread needs only 0.4 cores for 60,000 writes/s.

## Options

| Option | Result |
|---|---|
| Two workers in one JVM | Not built. It saves the compiler and the memory, but not the ledger entries, and the agent would supervise one process under two names |
| One worker that splits its own clients for `split-brain` | Not built. Link rules and the load's evidence are per process |
| One worker, unless a step tells workers apart | Chosen. A campaign already pools a profile's settings that differ by fault |
| The same for every trial | No. A short trial injects its fault while one thread still runs slow code, and slow workers already tick less often |

## Result

Side by side on two cores each of an idle machine: 297 s, `kill-9`, eleven rounds, one run each. Both runs restricted the workers'
optimizing compiler in the same way (variant B of [the JIT settings](jit-settings.md)).

| Figure | Two workers | One |
|---|--:|--:|
| Workers' user time, kernel time and compiler (s) | 46.8, 92.7, 7.8 | 34.5, 89.5, 3.8 |
| Ledger nodes' kernel time (s) | 9.5 | 7.5 |
| Workers' PSS (MB) | 141 | 72 |
| Write latency, p50 (ms) | 23.3 | 22.4 |

An earlier prototype had cost 2 ms of median latency, which did not show here. Every client keeps its connection, and the tick stays at 1 ms.
The price is that a crash of the worker interrupts all clients instead of half of them.
