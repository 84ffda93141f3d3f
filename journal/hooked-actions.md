# Presets and rounds on an existing cluster

## The problem

An existing cluster took only `external` steps and one round. Ninety lines of hooks gave three faults, and each failover paid for a whole set-up.

## Options

| Option | Consequence |
|---|---|
| Trust a hook as an agent is trusted: a `signal` hook is a confirmed exit | The rules use a confirmed exit to end a primary's role. A hook that only paused the node would narrow the bounds wrongly |
| Rewrite presets into `external` steps in the settings | Loses heals, durations and the wait for a restart, and the recorded settings no longer equal the preset |
| Wrap each action when the round is drawn (chosen) | The step keeps its action and lifetime, and the rules see an external step, for which they already assume the least |

Each action gets the evidence that can be seen from outside. `change` was too weak for a kill, because a clean switchover satisfies it, so process actions need a silent or restarted target.
Link actions and `apply-stall` need lag. It is measured right after the hook, because a heal precedes the next injection in `one-way-partition`, and on each named replica, because
`apply-lag` would otherwise credit its second step with the first one's lag. A MySQL primary's position omits commits that wait for a replica, so missing acks count too.

A step on both nodes and clients is split, with the nodes first. The other order stops the load while replication still runs, and would lose less than the real fault.

The varied steps include pauses of 5% of the detection timeout, which a hook over `ssh` can neither time nor show. Existing clusters therefore run the plain steps.

The restore calls no adapter's `restoreReplication`, because those change nodes. It runs the hook once and compares positions.
