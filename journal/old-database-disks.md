# Database nodes that restart with an old disk

## Problem

A node restored from an intact snapshot voted at once. It could lose an acknowledged write in two
ways: by reporting a position below what it had confirmed, and by forgetting a fence, reconnecting
to a deposed primary and confirming its writes. The simulation showed the loss once it restored
snapshots (`DiskRollbacks`).

## Options

- **Trust no restarted node, as the ledger does.** Reasoned, not built. `double-failure` and
  `cluster-power-cut` must promote a restarted replica while the primary stays down, so both would
  always end in `no_primary`.
- **Store the process's incarnation on the disk.** Reasoned, not built. It misses the usual case, a
  snapshot of the process that just died.
- **Compare with the manager's last probe.** Chosen first, and replaced (see below). A node that is behind it, or of which the manager
  has no record, has no vote until it has caught up. A restarted replica waits to be repointed.

A snapshot newer than the last probe (200 ms while the manager runs) stays undetectable while the primary is
down: the surviving processes are in the same state as after a plain crash.

## Wrong guesses

- Replicas that wait for a repoint no longer name their primary. After a restart of every node and
  the manager in term 1, the manager took the cluster for one that was still being initialized, and
  waited forever (seed 19229).
- The first check compared positions only within one term, to excuse truncated tails. Seed 14888
  still lost a write. A `FENCE` or `PROMOTE` can reach the new process before any probe does, so the
  check now ignores the node's term, and a restarted node refuses a promotion whose fence is not on
  its disk. The two were fixed together, and which one that seed needed was not established.
- The manager first kept its probes in memory only. Killing it during `cluster-power-cut` then gave
  `no_primary` instead of a count, so it now saves them in a file.
- Trusting that file at once lost 1,692 writes: the snapshot was taken while the manager was down, and
  the primary returned 7 s too late. After any gap in its observations, the manager now waits half the
  failover deadline for the missing node. Waiting forever would be safe, but the two presets above
  would again give no count. A primary that stays down for longer can still mean loss.
- A manager that was cut off from that one replica saw no gap, and 1,816 writes were lost. Peers that
  advance while a node is silent now count as a gap too.

That design passed 100,000 seeds with 349,273 restored snapshots, but only because the simulation
restored no snapshot that the manager could not detect.

## Second decision: trust no restarted node

A real trial under safe settings then lost 15,606 writes: a replica that the manager could not reach
returned with an old disk. Each earlier repair had narrowed that window, and none could close it.

The first option was rejected for the sake of two presets, so the presets changed instead: their old
primary returns if no promotion comes. Under the safe settings a restarted node has no vote until it has
caught up or every node has reported. `DiskMonitor` and `StatusFile` (167 lines) are gone. Settings that
promise nothing still trust a restarted node, because a wait would hide the loss that they are meant to show.

Three things followed:

- A node with an empty disk refused `FENCE`, so "every node has reported" could never hold. It now
  reports without a vote.
- The returned old primary can be strictly ahead, by a batch that it logged and never sent. That
  cannot be told from replicas with old disks, so it wins. In the first 20,000 simulated trials, 29
  undisturbed safe runs of the two presets ended so, and they now have `requires_failover: false`.
- With more than three nodes, a majority that holds the old primary's replica set can still miss a write
  of an earlier term, or a later primary. This was found by reasoning. `QuorumRule` now lets more than
  one node be missing only directly after a term of which a voter has a record.

The simulation now copies and restores a disk at arbitrary instants. 20,000 three-node seeds with 146,337
rollbacks pass, as do 4,000 seeds for each of 2, 4, 5, 6 and 7 nodes (`-Ddatabase.seeds=20000`).

## Third decision: a node without a vote can win

The election skipped a node whose disk had been empty or corrupt, even if it had the newest log. With one damaged disk that is
harmless, because an intact node has every ack. But such a node confirms writes while it catches up. If the primary then returns
with an old disk, only one copy of those writes was damaged, and the election discarded the other.
A trial with a corrupt replica log lost 2,104 acks under safe semi-sync. The simulation missed it, because
`DiskRollbacks` damages only one node.

| Option | Assessment |
|---|---|
| Confirm nothing before catching up | Reasoned, not built. It prolongs the outage, and still discards the intact records before a corruption |
| Promote the node if all have reported and its log is strictly the newest | Chosen. The same trial loses 0. Recovery keeps a valid prefix of a primary's log, so the usual ranking holds |

The quorum is unchanged, so two incomplete disks still mean no primary. A MySQL node during a restore has no linear log, and
stays excluded. A node refuses the promotion if it restarted with a corrupt log after its report.
