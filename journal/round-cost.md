# The controller's cost per round and per second

## A round cost more than the one before

```sh
lossmeter trial --set fault.type=switchover --set fault.varied=false --set fault.count=600 --set load.duration=300s \
  --set load.rate=1000 --set load.clients=100 --set replication.mode=semi-sync --set seed=1 \
  --set failover.detection_timeout=700ms --set failover.settle_time=750ms
```

Each build ran once, one after the other, on two cores of a busy machine. The figures are milliseconds of CPU per round of about 2.5 s, polls included. `f1967c12` was stopped after 430 rounds.

| Role | Build | Rounds 30 to 100 | 330 to 420 | 510 to 595 |
|---|---|--:|--:|--:|
| Controller | `f1967c12` | 304 | 687 | |
| | Now | 241 | 239 | 232 |
| Agent | `f1967c12` | 480 | 381 | |
| | Now | 486 | 318 | 288 |
| Command | `f1967c12` | 95 | 114 | |
| | Now | 100 | 90 | 92 |
| Manager, which did not change | `f1967c12` | 84 | 82 | |
| | Now | 84 | 75 | 73 |

All 600 rounds were `zero_loss`, the 1,502,894 issued and 1,437,272 acknowledged writes equal the workers' counters, and `verify` passed. The verdict followed the load by 23 s.

The changes were not timed separately. Their shares are of about 200 Java stack samples of the controller.

| Change | What it removed |
|---|---|
| `EventTransfer` fetches and parses only what a file has gained | Several downloads of all events per round, 1.2 MB each by round 430. Full collections fell from 15 to 3 a minute |
| `Proposer` keeps its pending decrees apart | A scan of all decisions five times a second: 7% near round 160 |
| Events keep their time under a single clock offset, and are read without a regular expression | 10% near round 150, after the first change |

Each round still passes over the earlier events and roles in memory, which does not show at 600 rounds.

## The controller's 1 µs per write

**The target of 0.3 µs is missed, and this cost did not change.** It hardly depends on the write rate, so two builds ran side by side on two cores, with 400 clients, a `kill-9` every 27 s and 3,000 or
1,500 writes/s. The figures are milliseconds of CPU per second from second 100 to 324; at full rate, 60 ms is 1 µs per write. The cores were overloaded, and each trial had one inconclusive round of twelve.

| Side by side, once each | Controller | Agent | Command |
|---|---|---|---|
| `7df02d76`; `f1967c12` | 62.9; 65.2 | 91.9; 93.3 | 21.8; 20.7 |
| `7df02d76`; now | 66.0; 65.0 | 86.7; 86.5 | 21.1; 19.6 |

So the probe of each agent every second and the request to each worker at a read cost at most 0.06 µs per write, which is within the noise. The extra run of the checker happens only in an abort
during which no agent could store a segment.

The command does not parse a segment five times. That profile preceded `6777bf3c`, which is in 0.4.0. Only `trial.json` is still parsed twice, for its version.

## What stands in the way

The controller's own thread takes 45 of the 65 ms. In the trial of short rounds it ran 110 times a second, for 0.55 ms each. Its profile is flat: 17% kernel, 10% virtual dispatch, 8% interpreter, and no Java method above 0.7%.
So only fewer wake-ups would help much.

| Not built | Why |
|---|---|
| Slower role polls between faults | A primary that exists only between two polls is evidence there too |
| Conditions on the polls' grid | [Undone before](harness-overhead.md): timeouts expire up to 50 ms late |
| The optimizing compiler | [Measured before](harness-overhead.md): it needs most of an hour to repay its compilation |

Even the whole gap is 3.5% of a trial.
