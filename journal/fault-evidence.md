# Evidence that a fault step took effect

## Problem

Reading the code showed two ways to a `zero_loss` whose fault had not fully happened. A step's count was
one sum over its targets, so a signal to one live and one dead process was effective. And a disk stall on a
real server counted 1 as soon as the freeze succeeded, whether or not the server wrote anything.

## Which targets must show an effect

The options were compared by reasoning, and the last one was run.

| Option | Result |
|---|---|
| Every target | `split-brain` would depend on incidental traffic: the odd workers are targets, and they write only to the primary, which is on their side. |
| Every database node | Wrong in both directions: it requires traffic between replicas and clients, and excuses a worker that was cut off from the primary. |
| Every target that had traffic before the step | Needs a counter on the unimpaired data path, and excuses a connection that bypasses the proxy, which is the miss that matters most. |
| Every target, unless its roles allow all its links to be idle | Chosen. |

Each target gets its own link rule ID, so the transport and the recording format are unchanged. Summing
the peers later proved wrong; see [verdict-evidence.md](verdict-evidence.md).

A harness process keeps the counts of its own connections, and they died with it. The sum had hidden that.
The agent now reads them before it signals the process, and waits at most 200 ms for the reply.

## A disk stall on a real server

| Option | Result |
|---|---|
| A probe write by the agent | Shows that the filesystem is frozen, not that the server noticed. Not built. |
| The loop device's in-flight count | A freeze blocks writers above the block layer. Not built. |
| `wchan` of each thread | The symbol depends on the kernel. Not built. |
| Threads in state `D` whose context switch count stays the same for 50 ms | Chosen. A blocked writer stays blocked until the thaw, so one observation before it suffices. It lengthens the stall by those 50 ms. |

## Checks

One trial per case, with 20 clients at 400 writes/s for 7 s. None of the 45 had a missed step.

- The twelve presets on the built-in database with `async`, `semi-sync` and `sync`.
- `split-brain` with `semi-sync` on PostgreSQL, MySQL and Redis.
- `disk-stall` with `semi-sync` and `async`: 2 and 2 blocked threads on PostgreSQL, 1 and 3 on MySQL, and 1
  and 1 on Redis.
