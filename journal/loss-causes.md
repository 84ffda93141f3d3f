# Causes of loss

## Problem

Causes came from the settings and from the built-in manager's events. Five mechanisms on real servers got none, and two writable
primaries and an empty restarted primary were blamed on async replication merely because it was set.

## Options

| Option | Result |
|---|---|
| Each adapter writes sentences from the events | Not built. The controller does not know which round lost whose acks, and every adapter would repeat the logic for elections and restarts. |
| Adapters run at analysis time | Not built. `result.json` would depend on a loaded jar. |
| Adapters record what their settings allow and which log texts matter; shared rules require the mechanism to be seen | Chosen. |

## Results and wrong guesses

`benchmarks/causes` produced 42 losses. The expected causes are model-labelled from the construction of each trial. The labels of
nine trials in `cases.yaml` were written after their first explanations had been read, and the others before.

- 41 were right at once, and none was unknown. MySQL's forced shutdown released 830 acks 5 s after the promotion, which the rules also
  called a second primary. Fencing would not have helped, so that combination is now excluded: 42 of 42.
- The first suggested fixes removed the loss in only 3 of 6 trials. The other three made commits wait on PostgreSQL or MariaDB,
  and still lost 2, 2 and 38 writes. With the remedy for cancelled commits added to such fixes, all 6 ended as `zero_loss`.
- At 100 writes/s, six of the faults that had lost writes at higher rates lost none. Five did at 1,000 to 2,000 writes/s.
- `unsynced_replica` occurred in no trial.
- Two later Redis trials under Sentinel needed no new rule. A switchover lost 12,181 writes as `two_primaries` with
  `async_replication`, and a primary that restarted empty before detection lost 5,485 as `replaced_disk`.
