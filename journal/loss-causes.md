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
- Wrong guess: a deposed primary that waits for a replica acknowledges nothing. Sentinel fences no node, so the other replica confirms
  the old primary's writes until it is repointed. Such a loss had no cause. If no other cause applies and the manager is not the
  built-in one, any ack of the old primary after the promotion now gives `two_primaries`.

## Fixes that run on users' files

Fixes named `replication.*` values, which a user's file contradicts, and five kinds of loss had no cause.

| Option | Result |
|---|---|
| Each cause names only its own setting | The earlier design. A MariaDB file with the replica flag off also needs the timeout, the wait point and clients that do not cancel. |
| Edit a copy of the user's file | Not built. It needs the parsers that the servers' own tools replaced. |
| The adapter records each setting that differs from its safe value, and any fix includes them all as `database.settings` | Chosen. A fix may name a setting that did not cause this loss. |

"Test the fix" now reruns the whole trial. A replay of one losing MySQL round had lost nothing in 6 of 6 runs even without the fix.

All files of `benchmarks/causes` ran once on an overloaded machine. All 56 losses got their model-labelled cause. All 44 suggested
commands ran as printed, and 42 ended as `zero_loss`, including the six on users' files.

- `restarted-primary` lost nothing with its fix, twice, but its link step then held no bytes on one link, so it is inconclusive.
- `log-only` lost 587 writes with its fix: MariaDB drops a restarted replica's relay log under any settings. The fix now says so. In a second
  run the old primary won the election and nothing was lost, so the case now accepts a recovery. The check counts an announced loss and a
  step without effect apart from failures; both exceptions were added after these results.
- Wrong guess: an emptied successor was also blamed on async replication, whose fix still lost 5,182 writes. It is now the only cause.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Reproduce the results

```sh
for name in mysql postgresql redis higher-rate cases; do
  ./lossmeter campaign benchmarks/causes/$name.yaml --parallel 2 --output out/causes/$name
done
python3 benchmarks/causes/check_causes.py ./lossmeter out/causes/* --fix postgresql-on/split-brain
```

The campaigns ran on a busy 32-core machine, the first three with their data on tmpfs. All 42 losses got the cause that
the model-labelled expected.csv names. With `--fix`, the check also runs the report's
suggested command:

| `--fix` | Suggested change | Lost before | After |
|---|---|--:|--:|
| `mysql-relay-log-recovery/restart-with-backlog` | `relay_log_recovery=OFF` | 129 | 0 |
| `mariadb-fallback/split-brain` | No fallback and no cancel | 178 | 0 |
| `mariadb-no-wait/replicas-first` | `wait_no_slave=ON`, no fallback and no cancel | 316 | 0 |
| `postgresql-on/split-brain` | No cancel | 3 | 0 |
| `postgresql-local/replica-lag` | `synchronous_commit=on` and no cancel | 199 | 0 |
| `redis-sentinel/replica-lag` | `WAIT` | 199 | 0 |

## Primaries that no poll saw

The causes, the selectors and the triggers use the timeline of the role polls, without the origins of the acks. No count or verdict depends on that, because the rules
use the origins and the steps' recorded targets. A cause could be wrong: if an unobserved primary came between two observed ones, the later election explained the first
primary's loss. The workers' ack events reveal such a node, and the report then names only causes on the old primary's side. The same holds for [a restart that no poll saw](bugs/cause-misses-unpolled-restart.md).

## Writes that reappear in an async control

After a switchover, the variants `replicas-partitioned` and `first-ack-of-term` can fail back to the first primary, which still has the writes that its successor lacked while
it served clients. They are lost and `reappeared`. All four such rounds of two full-size controls had that succession. In 90 simulated async rounds of
`one-way-partition` and `split-brain`, the seven with the anomaly had it too, and their bounds were exact.
