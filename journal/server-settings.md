# Which server settings contradict a result

## Problem

Results named `fallback_timeout=never` for MySQL with `wait_no_replica=OFF`, and `ack_point=fsync` for Redis without an append-only
file. Most checks looked at the primary alone, although a promoted replica brings its own settings.

## Decisions

- One pure rule per database takes a map of values. For MySQL and Redis it runs both on the options derived from
  `database.settings` and on what each running server reports.
- A server that is safer than the trial's settings is refused too. Otherwise `zero_loss` would certify the weaker setting.
- A setting is checked against its documented meaning for that database. On MySQL, `ack_point` means the relay log, so `sync_binlog`
  is only recorded. On started PostgreSQL, `database.settings.synchronous_commit` is the documented way to choose a level, and the
  result names it, so it stays allowed under any mode.
- A MySQL replica need not have semi-sync enabled as a source, because failover tools enable it at the promotion. For the same
  reason that flag is not in the recorded settings, which must not change with a role.

## Patroni

Requiring `synchronous_standby_names` on standbys would refuse Patroni, which manages that parameter by role. Patroni is recognized
by three parameters whose source is the command line.

In a running Patroni 3.0.2 cluster in strict mode, a standby had `synchronous_standby_names='*'`. I first kept that value as a sign
of strict mode, but it changes with a promotion, and a changed setting makes a trial inconclusive. The REST API has no address in
the local configuration. What remains is `patroni.dynamic.json` in the data directory. With the grant to read it, the same cluster
with strict mode switched off was refused under `fallback_timeout: never`. Without the grant the values are `unknown`; refusing
then would break the documented account.

## The read without a barrier

The barrier write needed a replica, so a sole survivor could not be read. It proved nothing that the server does not already
guarantee: a writable PostgreSQL node has finished replay, Redis has no backlog, and MySQL's applier is checked by GTID. The read
does not wait for a killed MySQL session whose commit still waits for a replica, because that write was never acknowledged.
