# Findings against failures of the harness, on real processes

## Problem

230,000 simulation seeds missed that a reboot could erase an unresolved round, and that a partition could create one. Most of those bugs were in blocking code around the simulated state machines.

## The sweep

`benchmarks/failures/sweep` gives each case five agents, each with its own network namespace and file system. It causes one of four findings, or none, waits until another machine has recorded it, and then
applies one of eight failures at one of three moments. The finding must keep its class and its reason. A clean campaign must be sealed, with no unresolved round and exactly its three rounds conclusive.

| Build | Cases | Right |
|---|---|--:|
| 0.4.0 | Five reboots and one full disk | 3 of 6 |
| 1ae75d43 | The first moment | 40 of 40 |
| 300818da | The second, with lasting failures of 75 s | 40 of 40 |
| f523dfc0 | The third | 40 of 40 |

The first check was wrong in both directions. It failed five cases of the first moment, because it missed that an attempt without a primary is itself an unresolved round. An independent tester (a model) then showed that
the corrected check passed any invalid attempt, and a clean campaign without conclusive rounds. The table's first three rows are the final check, applied to the stored campaigns.

## What it does not cover

- It runs only the built-in database, at 200 writes/s.
- In 20 cases the load had ended when the failure came, so three of the killed workers may already have exited.
- Its hung manager never resumes, so it missed [a pause that erased a missed failover](bugs/later-reboot-excuses-missed-failover.md).
- It does not aim at the instant between a round's commit and its segment.

## The main job under failures

On c91ff7c1, seven agents shared 13 cores, and ran all twelve faults with 400 clients at 60,000 writes/s and ten rounds each, async controls and a calibration. One trial's machine was cut off for 75 s and returned,
another was killed, the coordinator was killed and resumed, and a drained machine was switched off.

The campaign was sealed after 18 minutes, and `verify` passed. Safe semi-sync had 120 clean rounds of 120, in 12 trials and 3 continuations. Every control lost writes, in 90 of 120 rounds. The calibration found 347 of 347.
