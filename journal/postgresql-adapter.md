# The PostgreSQL adapter

## Problem

The failover manager needs terms, fencing and comparable positions, and reaches a node only through its port. PostgreSQL
has no terms, a standby has no writable table, and a primary cannot become a standby without a restart. One design was
built; the alternatives below were rejected by reasoning, not by measurement.

## Decisions

**Terms.** The term record is a custom parameter, set by `ALTER SYSTEM`. It is durable, works on a standby and is not
replicated. A helper process beside each server could also restart and rewind it, but would need a second port with its
own link faults. The price is that a replaced primary does not rejoin.

**No superuser.** The coordinator knows the attempt's token, and a superuser can run programs. The role gets grants on four
parameters and four functions instead. Parameter grants set the minimum version to 15.

**Fencing a standby.** Clearing `primary_conninfo` is not enough. The startup process stops the receiver only when it
needs more WAL, and after a restart `pg_last_wal_receive_lsn()` can point at the start of a segment. That has made another
failover manager elect a stale node (https://github.com/ClusterLabs/PAF/issues/225). The fence therefore waits until there
is no receiver and the startup process is idle at the end of the WAL. A paused replay delays the election as a result.

**Fencing a primary.** It becomes read-only and its load sessions are terminated. Cancelling them would turn each waiting
commit into a success. `PostgresqlReplicationTest` shows both behaviours.

**Success with a warning.** A cancelled wait counts as acknowledged. Calling it unanswered would hide a loss that an
ordinary application suffers, because a driver does not raise a warning as an error.

**Detecting a disk stall.** The manager looks for a synced position that stays behind the received one. An idle primary's
insert LSN can stay ahead of its flush LSN, which would cause a needless failover, so the insert LSN is reported only
while a process waits for WAL I/O. The `disk-stall` trial with `on` recorded the cause `fsync_stalled`.

**No log read.** Logical decoding needs `wal_level=logical`, which changes the system under test. A promotion replays all
WAL, so the table already holds every commit in it.

## Measurements

The oracle checked 43 trials on versions 15.18 and 18.6 and found no misclassified write. The matrix for 15.18 is in
the last section. On 18.6, one trial each unless stated:

| Settings | Fault | Lost |
|---|---|---|
| `sync` | `replica-lag`, `double-failure`, `cluster-power-cut`, `disk-stall` | 0 in each |
| `async` | `replica-lag` | 3,725 |
| `off`, `restart_as_primary` | `crash-restart` | 116 |
| `remote_write`, three seeds | `cluster-power-cut` | 0 in each; see server-launch.md |
| `on`, 400 connections at 5,000 writes/s | `power-cut` | 0 |

At 60,000 writes/s on 16 connections, without the oracle, the servers used 27 µs of CPU per write, the workers 20 µs and the
agent 10 µs. The machine's load average was near 200 on 32 cores. No higher rate was tried, so it is not known whether the
server or the harness saturates first.

## What failed

In two `replica-lag` trials the oracle reported that a `before` marker followed the fault. In the one examined, writes 145
to 206 of a client were queued behind a blocked INSERT and timed out without reaching the wire, so the tap never saw the
numbers that the marker covered. The check had assumed that every issued write is transmitted, which a pipelined protocol
nearly guarantees. The oracle now allows for unsent writes, and a rerun of the second trial's seed passes.

Unsent writes are recorded as unanswered. That raises the indeterminate count and changes neither loss bound.

## Figures up to commit df14437

These were not measured again. Their commands are those of that commit.

### PostgreSQL results

Lost acknowledged writes with `ANY 1` on PostgreSQL 18.6, and their cause. Each cell is one trial of
postgresql.yaml or higher-rate.yaml. Empty cells were not run.

| `synchronous_commit` | Fault | 100 writes/s | 2,000 writes/s | Cause |
|---|---|--:|--:|---|
| `on` | `split-brain` | 3 | | `cancelled_commit` |
| `on` | `cluster-power-cut` | 0 | | |
| `local` | `one-way-partition` | 415 | | `async_replication`, `two_primaries` |
| `local` | `full-partition` | 4 | | `async_replication` |
| `local` | `split-brain` | 181 | | `async_replication`, `two_primaries` |
| `local` | `replica-lag` | 199 | | `async_replication` |
| `local` | `apply-lag` | 0 | 0 | |
| `local` | `double-failure` | 0 | 3 | `async_replication` |
| `local` | `cluster-power-cut` | 0 | 3 | `async_replication` |
| `off` | `replica-lag` | 216 | | `async_replication` |
| `off` | `cluster-power-cut` | 4 | | `async_replication` |

A clean result under `remote_write` does not show that it is safe: its risk lasts only until the standby's next fsync
ends, which the emulated power cut did not yet interrupt (bugs/power-cut-keeps-submitted-writes.md).
