# Started Patroni and Sentinel stacks

## Problem

Measuring Patroni took 163 lines of scripts and settings, and was impossible through HAProxy. The only started Sentinel had
quorum 1 and no switchover.

## Decisions

The rejected options were not built, so they have no numbers. The last section has the results.

| Question | Chosen | Rejected |
|---|---|---|
| Patroni double-forks PostgreSQL, which leaves the agent's process tree | Patroni is PID 1 of a PID namespace, as in its container images. An IPC namespace frees the shared memory | A subreaper needs another program. The PID file misses a server that is starting |
| How many HAProxy processes | One per worker, so `split-brain` separates them and `StepRules` knows each link from the names | With one, all clients are on one side, and `split-brain` silently becomes a weaker fault |
| Where etcd runs | Three nodes of their own, with client ports that the agent does not relay | Beside the servers: the packet filter cannot cut two processes of one node |
| Bootstrap | Our `initdb` and grants; Patroni adopts the directory | `post_bootstrap`: a login before it has run is a permanent set-up error |
| A team's `patroni.yml` | Flattened into the directives of `ConfigurationFormat`, with an allow list | A deep merge needs a second filter, digest and list of overrides, and would run unknown commands |
| Three Sentinels | The new value `sentinel-quorum` | Changing `sentinel`: namespaces have no delays, so existing `replica-lag` files would be refused |
| The oracle's node behind a router | The address in the server's own reply on the wire | A header from the worker would not be independent |

## Wrong guesses

- `ttl: 3` satisfies Patroni's rule for its timeouts, but with `retry_timeout: 1` version 3.0.2 never acquired the leader
  lock. The minimum is 6. Version 4.0.7 raises anything below 20 with only a warning, so that is refused.
- SIGTERM to the whole tree hung all three `rolling-restart` trials in a standby's smart shutdown. With SIGTERM to PID 1
  alone, all three finished.
- Set-up took an empty `synchronous_standby_names` for a conflict. Outside strict mode Patroni sets it a loop after the
  standby streams.
- The first twelve TLS trials each had 11 to 32 uncovered writes. HAProxy was suspected, but plain PostgreSQL failed too:
  the JDK calls `shutdownInput` at the end of a TLS stream, and `DriverSocket` lacked it.
- The paused leader was expected to take over every time. On 3.0.2 it did in 5 of 15 trials: async 2 of 3, synchronous 1 of
  3, strict 2 of 9. Its `_update_leader` for etcd 3 writes the leader key without a comparison, so the result presumably
  depends on whether the cached cluster is refreshed first. On three other versions it did in 0 of 8.
- "No wait without a replica" was blamed for losses of 4 and 8 writes in synchronous mode, where the server had logged as
  many cancelled commits. Acks after a cancel now take precedence.

## Open

- Once, Patroni 3.0.2 stopped logging right after its first promotion, lost its lock and stayed writable. Set-up failed after
  3 minutes. The cause is unknown.
- The namespaces' gateway sometimes closes one connection before relaying anything, with `epoll_ctl` error ENOENT on the
  console. The client reconnects.

## What the stacks have shown

All of these ran on four cores of an overloaded machine, with up to five trials at once.
[Measurements](../docs/measurements.md#faults-under-patroni-and-three-sentinels) has the earlier rounds under Patroni and three Sentinels, and the rounds that lost writes under each tool.

| Target | Result |
|---|---|
| Each fault loses writes in a quarter of its async rounds | Shown for 3 faults under repmgr and 4 under the MHA script. `pause` under repmgr lost in 1 of 5. Seven more trials got no fault, because the servers fell behind 100 or 200 writes/s |
| A yes or no at 10% for three safe stacks | Not run. The dry run of `patroni-all-faults.yaml` plans 83 trials and 7.1 hours on four cores |
| The oracle agrees on 100 rounds of each stack | It agreed on all that ran: 30 under Patroni, 68 under three Sentinels, 26 under repmgr, and 28 under the MHA script, 5 of them behind a TCP router |
| The oracle agrees on 20 rounds of an existing cluster | It agreed on 28 of 31. See below |
| An application's own loss in two attempts on one existing cluster | 352 of 2,704 and 847 of 3,530 acks, each exactly the reported writes |
| Two sites 40 ms apart | 23.8 ms and 0, 12 and 15 lost writes without a remote standby; 102 ms and no loss with one |

- In 3 of 10 async `one-way-partition` rounds, Patroni failed back to the old primary, and the checker could not order that node's last acks before the successor's read. The oracle counts 278 of
  them as lost and reappeared. lossmeter has them only in the upper bound, with `unread_primary`: 801 to 933 against 933 in the first such round.
- Strict Patroni 3.0.2 lost 264 writes in 1 of 10 `split-brain` rounds on the existing cluster, when its old leader returned. The oracle agreed.
- A standby there stopped streaming after a promotion, and Patroni did not notice, so the restore failed after round 1. The example's hook now rebuilds such a standby, and the next trial ran all 10 rounds.
- In three repmgr trials with the same seed, round 4 had two promotions, and round 5 had none. In the one log that was read, the candidate's `repmgrd` printed nothing after the fault, while the other standby waited for it.
- `one-way-partition` had no recorded effect on the link of the MHA script's monitor in 4 of 5 rounds. That monitor connects for each check, and the packet filter dropped the
  relay's reply to its handshake without counting it. It now counts that reply.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### Measured loss

`benchmarks/checks/patroni-modes DIRECTORY 6s FAULT...` runs the example under the oracle: 16 clients at 300
writes/s, through HAProxy with TLS. These are the lost writes of one trial each, with Patroni 3.0.2, PostgreSQL 15.18 and
`ttl: 6`, as an unprivileged user on a busy 32-vCPU machine. Every count was exact and equalled the oracle's. A single 0
is no promise; use a campaign for that.

| Fault | Async | Synchronous | Strict |
|---|--:|--:|--:|
| `kill-9`, `full-partition`, `switchover`, `graceful-shutdown`, `rolling-restart` | 0 | 0 | 0 |
| `one-way-partition` | 2,082 | 8 | 8 |
| `split-brain` | 944 | 4 | 4 |
| `flapping-link` | 0 | 0 | 7 |
| `double-failure` | 370 | 0 | 0 |
| `replica-disconnect` | 797 | `no_primary` | `no_primary` |
| `stale-replica-first` | 366 | 0 | `no_primary` |
| `paused-leader` | 0 | 0 | 1,966 in one of six trials |

- **The small losses are cancelled commits.** With `load.on_timeout: close`, `one-way-partition` lost 0 in strict mode.
- **`no_primary`:** the leader died after it had lost its synchronous standby, and Patroni promoted no other node.
- In strict mode, `empty-disk-restart` lost 0. As root, so did `power-cut`, `crash-restart` and `cluster-power-cut`, and
  `disk-stall` caused no failover.
- The async `kill-9` trial ran twice, because Patroni's main loop hung during the first set-up (`harness_failed`).

`paused-leader` stops the leader's node, and resumes it 8 s after the promotion. In a race, Patroni 3.0.2 then takes the
leader lock back, and all of the successor's writes are lost, also in strict mode. Each trial below had `ttl: 20`:

| Patroni | PostgreSQL | Paused-leader trials | Lost |
|---|---|---|--:|
| 2.0.2 | 15.18 | One per mode, without TLS | 0 |
| 3.0.2 | 15.18 | One, strict | 1,479 |
| 4.0.7 | 18.6 | One, strict; one per mode without TLS | 0 |
| 4.1.5 | 18.6 | One, strict | 0 |

So few trials do not show that a version is free of the race.

### Sentinel

A switchover is `SENTINEL FAILOVER`. It promotes a replica at once and demotes the old primary 11 to 12 s later, so
clients without `WAIT` that stay connected lose all their writes of that time. lossmeter's clients do not subscribe to
Sentinel's announcements. At 1,000 writes/s under the oracle, one Sentinel lost 12,114 writes and three lost 10,986.

`benchmarks/checks/patroni-modes` was removed; run it from commit 5596a565. Its nearest successor is `PatroniCasesTest`.
