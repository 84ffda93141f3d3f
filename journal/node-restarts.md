# The cost of a built-in node's restart

## Profile

The three nodes used 8.5 µs per write where 5 were thought possible. [Earlier work](node-cost.md) had treated the gap as slow code from the quick compiler. A profile by
process and second showed something else: a third of it is paid once per restart. These are 54 s of `kill-9` at 60,000 writes/s on two cores of a busy machine, with two restarts.

| Part | µs per write |
|---|--:|
| The primary's `send` and `recv` | 2.7 |
| Of that, the bare ACK that `recv` sends | 0.5 |
| Compiled Java on the event loops | 2.4 |
| Flushes; fsyncs, both with their warm-up | 0.9; 0.4 |
| The compiler, about 3,300 methods per process | 1.2 |
| The interpreter and call linking on the event loops | 1.0 |
| The start, up to the first connection | 0.6 |
| Garbage collection | 0.4 |

One restart cost about 4.5 s of CPU. Code that runs once per group commit or status poll needs 4 to 20 s to reach the compiler's threshold of 200 calls, and each method then costs 0.45 ms to compile. So what counts is the
number of distinct methods that a node runs, more than their speed.
