# Measurements that later ones replaced

These figures were in the manual until later runs replaced them. Unless a section says otherwise, the load is the built-in database under safe
semi-sync, with 400 clients and 60,000 writes/s.

## One repeat of the night

`examples/night.yaml` ran with `repeats: 1` and default placement on eighteen 2-core machines whose clocks were 5 to 50 ms off
(`5811487`). One trial's agent was killed after 81 s, and a ledger machine was destroyed after ten minutes. The report is `benchmarks/results/night-one-repeat.md`.

```sh
./lossmeter campaign night.yaml --inventory inventory.yaml --credentials credentials --output night
./lossmeter report night --bound 3%
./lossmeter verify night
python3 benchmarks/summarize_campaign.py night
```

| Figure | Result |
|---|---|
| Full-size trials | 12 of 200 million writes each, in 73 minutes; the killed agent cost one rerun |
| Their rounds | 1,440 of 1,440 conclusive, none with loss: 1,359 failovers and 81 recoveries |
| Answer | Yes at 3%; the bound is 2.47% for each fault |
| Async controls | Loss in 111 of 144 rounds, and under each of the twelve faults |
| Calibration | Of 325 planted writes, 324 lost and 1 indeterminate; no other write lost |
| `verify` and `report` on another machine (`54e7ab5d`) | The same results |

## The night's faults on one machine

`examples/night.yaml` ran with `repeats: 1`, 60 s of planned load and ten rounds per trial, on thirteen loopback agents of one busy 32-core machine
(`325ca936`). A ledger machine's agent was killed, and the coordinator was killed and resumed.

| Figure | Result |
|---|---|
| Safe semi-sync | 128 of 130 rounds conclusive, none unresolved or with loss; median downtime 5.86 s |
| Async controls; calibration | Loss in 84 rounds, and under each fault; 326 of 326 planted writes lost, and no other |
| `verify` | All 26 recordings match; one trial was rerun |

## Full-size trials

Four trials of 200 million writes ran on `3900d9f6`, and all 483 of their rounds were `zero_loss`. The three on 2-core machines had
their ledger elsewhere, and lost one ledger machine after about ten minutes.

| Full-size trial | One on 4 cores | Three on 2 cores |
|---|---|---|
| CPU per write, with set-up and verdict (µs) | 17.1 | 17.9 to 23.1 |
| End of load to verdict (s) | 12.6 | 34 to 40 |
| Recording (MB) | 9.6 | 9.1 to 10.2 |
| Proportional set size at the end; at most (GB) | 1.16; 1.28 | Not measured |

Five full-rate trials of ten rounds, started as separate commands on one 8-core machine, were all conclusive. A campaign
admitted three of them at once there.

## Other runs

- With `--rounds 1 --client-skew 0.9`, `benchmarks/night_load.py` compares with the first working version, which has no rounds. [CPU and memory against 0.3.0](cpu-against-0.3.0.md) has the figures.
- `mvn verify` took 4 min 10 s on 8 cores and 9 min 15 s on 2, without root or servers (`45ef1c39`). `.ci/run` took 9 min 58 s on 32 cores (`63913757`). Each ran once.
- The gate's benchmark also ran on a disk that other programs used. Nights with the same settings then had a median latency of 20 to 42 ms, and a limit derived from the slowest of them
  let the longer link pass.
