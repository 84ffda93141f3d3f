# A warm-up before the first round

## Problem

Under contention, all five needlessly inconclusive rounds of 60 were first rounds. Six trials at once on four cores of a busy machine, at
3,000 writes/s each, showed it more strongly: 11 of 12 first rounds were inconclusive, 3 of 10 second ones and 1 of 10 third ones.

## Options

| Option | Decision |
|---|---|
| Wait until the load is on schedule | Rejected. We had guessed that the load starts slowly, but in the two logs that we read it was on schedule when the step began. The shortfall came with the step, which in three trials took 2.0 to 3.2 s in round 1, 0.6 to 0.8 s in round 2 and under 0.2 s in round 3 |
| Load for a fixed time first, so that the compilers are idle at the first step | Built: a twentieth of the load, and at most 20 s. It costs a long trial nothing, because the rounds are spread over the same load |
| The same 20 s for every trial | Rejected, because it would double a short trial |
| Rehearse a step that changes nothing, which would also load the classes of markers and faults | Not built. It needs a kind of step that the rules ignore. It is the next option if first rounds stay worse |

## A cold start at 300,000 writes/s

On 8 cores, 400 clients of a new trial began at that rate, for three `kill-9` rounds under semi-sync. No write was skipped before the first fault. All rounds were `zero_loss`, with 11,361,090 acks and exact bounds. It ran once.
