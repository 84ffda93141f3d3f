# Resolving a user's PostgreSQL and Patroni files

## Problem

The adapter parsed both formats itself, normalized keys and types, and then forced the mode of `replication.*`.
A `patroni.yml` that sets only `max_connections` gave `zero_loss` when replication stalled for 2 s before a kill. Patroni
runs that file async: the same trial now loses 224 writes. Standbys also retried every 200 ms instead of every 5 s.

## Reading postgresql.conf

| Option | Result |
|---|---|
| `postgres -C` for every parameter | 12 ms each, so over 4 s per node by extrapolation, and no file or line. Used only to check and normalize single values. |
| Start a server on the user's file | Not tried: it would load their libraries and write to their paths. |
| `pg_file_settings` in a temporary single-user instance | Chosen. 0.8 s for `initdb` and 70 ms per file. |

The view parses the configuration file at query time. The instance therefore starts on an empty file, which then gains
an `include`, and none of the user's values takes effect. PostgreSQL refuses to run as root, so under root the instance runs
as `nobody` with `CAP_DAC_OVERRIDE`, in a directory that other processes of `nobody` cannot enter.

## Reading patroni.yml

A script runs in Patroni's own interpreter and calls its `Config` class. Keys keep their spelling and values their types.
Both of these ran async under Patroni 3.0.2, despite `synchronous_mode: true`:

- `nosync: "false"` is a non-empty string, so no standby becomes synchronous. Patroni then promotes none.
- `check_timeline: "true"` fails a conversion to an integer, and Patroni discards all of `bootstrap.dcs`. 232 writes were lost.

## The observed mode

One function derives the replication from parameters, both for the files before planning and for the running servers
at set-up. The weakest node decides, because a promoted standby keeps its parameters.

Standby names are identity. Giving each standby the user's `application_name` would need the files in the failover
manager's process, so each node's list is translated instead, and no promotion changes it. Names that no node claims stand for that node's
standbys. Assigning them from the first node on was wrong: with one named standby, the promoted node waited for the dead
primary and acknowledged nothing. They now start after the node itself. That still happens when the dead node is the next one
(1 of 3 rounds), and such a round is inconclusive. The first node [now comes last](bugs/promoted-standby-awaits-first-primary.md), so a first round is not affected.

## What the vendor's defaults broke

- With `wal_keep_size = 0`, one standby's copy removed WAL that the other's needed. `pg_basebackup --create-slot` did
  not prevent it, because it creates the slot after its checkpoint. The slot is now created first, and dropped once all standbys stream.
- With that default, `pg_rewind` failed after 3 of 3 clean shutdowns, and the restore copied the node. That is kept, and recorded.
- A delayed standby neither stops its receiver nor changes timeline before it has replayed its backlog, so the fence timed
  out and the trial was `no_primary`. The built-in manager and the restore now suspend the delay for those waits alone.

## Damage before a restore

A node's position claims the rows that were committed before its timeline forked. Transaction IDs cannot identify them,
because both timelines reuse the IDs after the fork. The check starts the node on its own timeline. It compares the count of older
rows with the primary's, and looks for newer rows below each client's highest common row. Retries break that
order, so with `load.retries` only the count is compared.
