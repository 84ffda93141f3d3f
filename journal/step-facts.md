# Recorded facts for steps and unplanned events

## Problem

The rules for steps knew a process by the prefix of its name and an action by its label, each with a permissive default.
On `df14437`:

- A link step whose peer was a dead `etcd-1` counted as effective.
- A power cut 3 s after a step had cut off every client gave `zero_loss`, because only the first step's load was checked.
- `/bin/true` as the step `fault` gave `zero_loss` after a partition that named the primary as its peer.
- A node that was stopped in one round made every round inconclusive, because the event had no time.
- A power cut silenced the target's links to every process, ledger nodes included, so it needed every agent.

## Options

The rejected options were not built, so they have no numbers.

| Question | Chosen | Rejected |
|---|---|---|
| The time of an exit or a stop | Agents report counters. The controller compares successive polls, and polls once more after each round's read. That poll is a ledger decision, from which a successor continues | Ages reported by the agent: they drift over an hour, and shift when a controller is replaced. Periodic polls alone: at 10 s they overlap the previous round |
| A silent ledger agent | It is not contacted for a step whose targets are all under test, since those have no link to it. Other calls wait 2 s for it, once | A short timeout for every call: it would lie between a power cut's freeze and its kill |
| Clients at the step `fault` | An earlier step on every client's path is an obstacle while it blocks, and afterwards until a later write is acknowledged | Acks just before the step: safe semi-sync rightly stops acknowledging during a replication outage. Link stalls alone: a delay of an hour or a pause does the same |
| etcd | Every member must run, but a connection to one suffices | Traffic to every member: Patroni uses one at a time |
| A hook as the failover tool | A promotion before it returns counts if no other tool can have detected the failure yet, or if the step states `expect: promotion` | Requiring `expect` always: it would break the documented example |
| The time of an operator's partition | The end of the acks, if the election follows it by the detection timeout. Otherwise the latest possible time | Always the end of the acks: with an overstated timeout, that hides any idle time |

## Results

With an agent and its ledger node killed, or stopped, three of three power cuts gave `zero_loss` and took 57 to 164 ms each
(`LostLedgerMachineTest`). The stopped agent delayed no round, but added about 8 s between the end of the load and the
commit: the last poll, the seal, the staging and the commit each wait 2 s for a minority.

## Steps that held no bytes

28 of 960 full-size async rounds had such a step. My first guess was the delay of the replicas' acks. It was wrong: 108 rounds at
2,000 writes/s and 800 simulated ones had no miss. At 60,000 writes/s, 3 of 60 rounds had one, all among the 9 draws of
`first-ack-of-term`. An async primary acknowledges before its replica has connected, so the variant has no slow link under async.

Under semi-sync, 1 of 1,920 simulated rounds had a new primary's slow link that held nothing. The step followed the promotion, so a
write could pass before it and then trigger the fault with its ack. The links between the replicas are now delayed before the switchover:
1,920 of 1,920 rounds on the same seeds, and 12 of 12 real ones. A wait before the fault was rejected, because it would skip the first ack.
Simulated failovers until the first catch, before and after: `commit-before-first-replica` 2 and 2, `election-ignores-term` 14 and 14,
`ack-from-earlier-term` 473 and 534 (one run each).

In a night, the step `link-delay-current-primary-to-former-primary` still held no byte in about 10 of 34,568 rounds. My first guess was a former primary that is
repointed late, for which the step would await the trigger `rejoin`. It was wrong. With 400 clients at 60,000 writes/s under async on busy cores, 4 of 9 rounds of that
variant missed, and in those that I read, the node had been repointed 250 ms before the step. The new primary had not yet accepted its connection: Netty's epoll transport
accepts one connection per poll, a loaded primary polls about once per group commit, and the clients were ahead in the queue. A listener now accepts all waiting connections at once,
and 0 of 16 such rounds missed. A miss on a cluster had the same signature: the node was repointed 167 ms before the step. The rate in a night was not measured again.

## Two nodes

In the simulation, with semi-sync and four rounds of each preset:

| Setting | Result | Decision |
|---|---|---|
| `require_quorum: true` | 12 presets had no primary or almost no failover, and a varied switchover re-elected the primary in half of its rounds | Refused |
| `require_quorum: false` | In 9 presets the survivor acknowledged nothing | The old primary returns after the promotion. 400 of 400 rounds were then conclusive |

## Step names

Presets get descriptive step names when a round is drawn, not when the settings are read. The recorded settings therefore keep
their names, and so do the steps that a user wrote.
