# Process supervision

## Problem

A campaign starts thousands of processes and stops some with SIGSTOP. One left behind keeps its
memory, port and disk. A process restarted at the wrong moment can change a count.

## Orphans

| Mechanism | Covers | Misses |
|---|---|---|
| The child halts at the end of its standard input | running Java roles | stopped processes, native servers |
| Shutdown hook in the agent | SIGTERM, SIGINT | SIGKILL of the agent |
| Parent-death signal (`setpriv --pdeathsig KILL`) | direct children, stopped or not | their children; servers that change user ID |
| Watchdog shell that blocks on a pipe from the agent | every registered process | SIGKILL of the watchdog too |
| The next agent runs the watchdog's script | what is left | |

The first version (`71d2892`) had the first three. That is enough for the built-in database, but
PostgreSQL forks, and Linux clears the parent-death signal on a fork or a change of user ID. The
last two were added in `ee1f570`. `OrphanTest` builds that case with a stopped, forking shell.

A registration is a file named by boot ID, PID and start time in ticks, so neither a reused PID nor
a clock step misdirects a kill. Descendants are registered at each status poll and before each
signal.

A process that was orphaned between two polls used to be missed, so a signal step left it running. A server's processes now inherit
a random soft `RLIMIT_LOCKS`, which Linux does not enforce, and each signal and exit looks for that value among the children of the agent's
ancestors. A session or an environment variable would not identify a daemon: `pg_ctl` and `redis-server --daemonize` call `setsid`, and both
servers overwrite their environment with a title. A subreaper would have to be the server itself, and PostgreSQL treats an unknown child's
failure as a crash. Hooks get no tag, because they may start servers on purpose. The watchdog [looks for the tag too](bugs/daemon-outlives-agent.md).

Reasoned and not built: cgroups and PID namespaces cover every case but need privileges that many
containers lack; killing a process group misses children that call `setsid`.

The parent-death signal fires when the parent *thread* exits, so one permanent thread starts all
children. The local agent has its own session, so Ctrl-C reaches only the command, which decides
when the cluster stops.

One run each, on a 32-core machine with a load average above 50. Except in the last row, a trial was
under load with one database node and one ledger node stopped:

| Event | Descendants | Left | Time until all had exited |
|---|---|---|---|
| SIGINT to the command's process group | 12 | 0 | 1.08 s |
| SIGKILL of the command | 12 | 0 | 0.53 s |
| SIGKILL of the agent | 12 | 0 | 0.07 s |
| SIGKILL of both | 12 | 0 | 0.08 s |
| SIGKILL of the agent while it starts processes | 10 | 0 | 0.05 s |

## Restarts

An incarnation's number is fsynced before it starts, because stream names and client IDs derive
from it. Reservations are released only for an exit that this agent process saw: after a power loss
the mark file may be older than what the worker sent.

With six agents on one machine, the agent of a ledger node and a worker was killed under a load of
500 writes/s and started again. Both processes resumed and the trial ended with counts. The dead
worker's 429 reserved or unrecorded writes stayed uncovered, so the verdict was `inconclusive`.

## Mistakes in the first version

All were found by reading the code, not by a failed trial.

- A restart was scheduled when a process exited and never checked again. It could start the process
  during a later step's power cut or wipe. Files now change only under the lock that starts it.
- A link rule that one process was slow to confirm stayed active, but was not recorded for reversal.
- SIGSTOP was confirmed by the main thread's state alone. Now every thread is checked.
- The first of two overlapping pauses to end continued the process.
- A caller could set any `LOSSMETER_*` variable of a hook, including the launcher's JVM options.
- One attempt that could not be resumed kept the agent from starting.
- Stopping the agent service deleted the data of running attempts, so a clean reboot lost more than
  a power cut.
