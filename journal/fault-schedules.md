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

docs/faults.md has the table by fault. Async rounds with loss by drawn variant, over all twelve presets; the variants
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
