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
- **Compare with the manager's last probe.** Chosen. A node that is behind it, or of which the manager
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

The result passes 100,000 seeds with 349,273 restored snapshots. The simulated manager always loses
its file; unit tests cover the restart with one.
