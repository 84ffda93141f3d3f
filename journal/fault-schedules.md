# Faults that find what is there

## Problem

On `1a0fc0f`, plain async lost nothing under seven of the twelve presets, also at 60,000 writes/s. Repeating such a
fault 3,000 times tightens a bound on nothing.

The suspected cause was timing: a random instant rarely meets a 20 ms group commit. Reading `PrimaryRole` showed
another. The primary hands a batch to its replicas' sockets before its own fsync ends, and so before the ack. No instant
loses an acknowledged write while the links are healthy, so aiming alone cannot help. The window has to be widened
first: a slow link for the time between ack and receipt, a slow disk for the time between write and fsync.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where do schedules live? | A generator in Java, which users could neither read nor extend | Ranges and `one_of` in `fault.steps`. The presets use the same syntax |
| How is a value drawn? | Uniformly: 60 ms to 600 ms would rarely be short | On a logarithmic scale |
| How does a step follow an ack? | A `wait` step before it. The ledger entry, the probes and the marker of the next step would come in between | A field of the step. The ack is awaited after all three |
| A fault that ends before detection | A round of its own, which has no failover and so is inconclusive | A disturbance, followed by the real fault |
| A fault early in a term | Killing the successor of a dead primary. No quorum is left, and the first primary can win when it returns | A switchover first. It costs no detection time, and a stalled link keeps the former primary from winning |
| Replicas that lost synced writes | The old primary must return under safe settings, and its log would hide their loss. An empty disk would avoid that, but costs a copy of up to 200 million rows | It returns without the tail of its log |
| A trigger that never fires | Skipping the step, which can leave a node down | The step runs, and the round is `fault_missed` |
| A late burst | Shifting the worker's slot count, as a late rate change does. The difference from the controller's count would grow with every round | The worker catches up on the slots |

## Results

The last section has the table by fault. Async rounds with loss by drawn variant, over all twelve presets; the variants
overlap with others, so this does not isolate them. The effect of the ack trigger alone was not measured.

| Variant | Rounds with loss |
|---|--:|
| All varied rounds | 469 of 565 |
| Plain | 40 of 110 |
| Only the replicas' acks delayed | 17 of 39 |
| Slow link | 53 of 64 |
| Uneven lag | 114 of 126 |
| Congested link | 72 of 77 |
| Replication stalled | 33 of 33 |
| First ack after a switchover | 33 of 33 |

## What went wrong

- A stall of the manager's link reported no held bytes in one of the first 48 rounds. The manager has one probe in flight
  per node, and bytes that were already inside the emulated latency were held but not counted. After that fix, none of
  3,708 rounds had a missed step.
- The first triggers were never told about the steps before them. The tests passed, because none had a restart or an
  earlier promotion. The first real `rolling-restart` showed it.
- On a machine with a load average of 118, applying a stall took 700 ms, and a flap of half a 1 s detection timeout
  caused a failover. Later steps then hit a replica. The flaps and most faults now select `current-primary`.
- Two of four PostgreSQL standbys never finished a shutdown after SIGTERM. The presumed cause is a child that was forked
  after the agent had listed the process tree. The agent now signals such children 500 ms later.
- PostgreSQL with semi-sync lost writes in two of four `kill-9` rounds, both after stalled replication. With the same seed
  and `load.on_timeout: close` it lost none: a stall past the client's timeout exposes cancelled commits under any preset.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Which fault exposes which setting

Every figure on this page predates commit `e9c4b8d`, which added the partition between replicas and the slow disks on
all nodes after the presets had missed two seeded bugs.

Rounds on the built-in database at commit `8172e60`, from fault-strength.yaml
(10 clients, 1,000 writes/s, detection in 1.5 s) and
fault-strength-full-rate.yaml (400 clients, 60,000 writes/s, default timeouts):

| Fault | Async: rounds with loss | The same at full rate | Safe semi-sync: rounds with loss | Safe semi-sync: `zero_loss` rounds |
|---|--:|--:|--:|--:|
| `kill-9` | 37 of 55 | 8 of 12 | 0 | 302 of 303 |
| `power-cut` | 37 of 55 | 9 of 12 | 0 | 301 of 303 |
| `pause` | 35 of 55 | 8 of 12 | 0 | 312 of 312 |
| `one-way-partition` | 55 of 55 | 12 of 12 | 0 | 309 of 312 |
| `full-partition` | 54 of 55 | 12 of 12 | 0 | 312 of 312 |
| `split-brain` | 60 of 60 | 12 of 12 | 0 | 311 of 312 |
| `replica-lag` | 53 of 55 | 11 of 12 | 0 | 303 of 303 |
| `apply-lag` | 27 of 55 | 7 of 12 | 0 | 312 of 312 |
| `disk-stall` | 30 of 55 | 10 of 12 | 0 | 312 of 312 |
| `crash-restart` | 40 of 55 | 9 of 12 | 0 | 303 of 303 |
| `double-failure` | 34 of 60 | 5 of 12 | 0 | 312 of 312 |
| `cluster-power-cut` | 47 of 60 | 5 of 12 | 0 | 312 of 312 |

- The other 7 of the 3,708 semi-sync rounds were `unread_primary`. In six, a manager that was killed after a switchover
  skipped a term. In one, an overloaded machine let a disturbance cause a failover.
- 128 semi-sync rounds of `double-failure` and 83 of `cluster-power-cut` were recoveries.
- A round at full rate took 21 s on average, from 18 s for `crash-restart` to 28 s for `double-failure`.
- Each trial ran as a campaign of its own, with its own seed, on 8-core virtual machines: eight at once, or three at full
  rate. One slow machine was stopped before 13 of its trials had ended. Its four semi-sync ones ran again on a 32-core
  machine, with 17 rounds instead of 26.

Under extended.yaml, all 20 semi-sync rounds of each further preset were `zero_loss`. Async lost
writes in 4 to 10 of 10 rounds of six of them. It lost none in `rolling-restart`, whose links heal before the replicas miss
anything, or in `stale-replica-first`, where the manager waits for the up-to-date replica.

Plain steps on version 0.1.0: trials with loss, of five, on the built-in database with 40 clients at 4,000 writes/s, from
`lossmeter campaign examples/fault-matrix.yaml`. Every other trial was `zero_loss` under that version's rules.

| Fault | `semi-sync` | `sync` | `async` | `async-remote` | Semi-sync with an unsafe setting |
|---|--:|--:|--:|--:|---|
| `kill-9` | 0 | 0 | 0 | 0 | |
| `power-cut` | 0 | 0 | 0 | 0 | `ack_point: receive` 0 |
| `pause` | 0 | 0 | 5 | 5 | |
| `one-way-partition` | 0 | 0 | 5 | 5 | `fallback_timeout: 10s` 0 |
| `full-partition` | 0 | 0 | 5 | 5 | |
| `split-brain` | 0 | 0 | 5 | 5 | `fallback_timeout: 10s` 5 |
| `replica-lag` | 0 | 0 | 5 | 5 | `fallback_timeout: 10s` 0 |
| `apply-lag` | 0 | 0 | 0 | 0 | `promotion: most-applied` 5, `first-reachable` 2, `apply_backlog: false` 5 |
| `disk-stall` | 0 | 0 | 0 | 5 | |
| `crash-restart` | 0 | 0 | 0 | 1 | `ack_point: receive` 0, and with `restart_as_primary: true` 5 |
| `double-failure` | 0 | 0 | 0 | 5 | `require_quorum: false` 5, `promotion: first-reachable` 1 |
| `cluster-power-cut` | 0 | 0 | 2 | 5 | `ack_point: receive` 5 (SIGKILL of all three nodes instead: 0) |

`async-remote` is async with `ack_point: receive` and 20 ms of link latency.

### Real faults

Real faults on version 0.1.0, on ten virtual machines at 5,000 writes/s, beside the presets (one trial per cell):

| Fault | Safe semi-sync, real and emulated | Unsafe profile | Lost, real | Lost, emulated |
|---|---|---|--:|--:|
| Power loss on all database machines | `zero_loss` | `ack_point: receive`, `fsync_interval: 1m` | 27,104 | 20,009 |
| One-way partition | `zero_loss` | async | 36,438 | 21,552 |
| Full partition, `load.timeout: 30s` | `zero_loss` | async | 51 | 16,197 |
| Full partition, `load.timeout: 5s` | `zero_loss` | async | 0 | 16,653 |

The real partitions lasted 4.5 to 7 s. `full-partition` is harsher than a real one: when it heals,
it delivers the held requests to the deposed primary at once, while TCP waits for its next
retransmission, and by then the clients may have timed out.
