# Running the user's MySQL and MariaDB files

## Problem

lossmeter parsed `my.cnf` itself, renamed semi-sync options, loaded its own plug-ins and set both flags at every role
change. Replicas reconnected after 1 s instead of 60 s. Each of these repaired a mistake that loses writes. One run per
cell, on MySQL 9.6.0 and MariaDB 10.11.19:

| Input | `df14437` | Now |
|---|---|---|
| MariaDB with the replica's flag off | `zero_loss` | 213 lost |
| MySQL with `semisync_master.so`, which 9.6 lacks | `zero_loss` | 214 lost |
| A 500 ms link reset, with a fallback after 10 s | `zero_loss` | 1,414 lost |
| Two of four replicas awaited, and those two die | refused | 320 lost |
| `binlog_transaction_compression` | refused | `zero_loss` |
| `performance_schema=OFF` | invalid | `zero_loss` |

## Options

| Option | Result |
|---|---|
| Start the server on the user's file, with overrides on the command line | Not built. Options such as `plugin_load_add` cannot all be taken back, and secrets would reach the server. |
| Start a throwaway server to read its variables | Not built. It needs an installation, which takes seconds per distinct file, also in a dry run. |
| `my_print_defaults`, with one option per line | conda-forge's MySQL server package lacks it, and the caller must list the groups. |
| `--print-defaults`, a filter, then `--verbose --help` | Chosen. Each call took 10 to 45 ms and wrote nothing. The help's table has the variables of the plug-ins that really load. |

The server's answers were not the ones that a parser would give. MySQL reads `rpl_semi_sync_source_enabled=yes` as OFF.
MariaDB skips a missing `!include` without a message. lossmeter refuses that file, because the user's machines may have
the included one. `--print-defaults` quotes nothing, so the source lines decide whether ` --` is inside a value.

## Role changes

A replica with the source flag on would make its own applier wait for replicas that it does not have. The built-in
manager therefore switches that flag off on replicas, stores its value, and restores that value at a promotion. A
`change-setting` step on a replica changes the stored value. The report lists this, like `log_slave_updates` and the GTID
domain per term. Failover without `log_slave_updates` was not attempted: a lagging replica could not catch up from the new primary.

## The restore

A GTID position does not prove that its rows exist. With `innodb_flush_log_at_trx_commit=0`, killed MariaDB primaries
lacked 2, 4 and 23 rows of their own binary logs. So the restore compares a node's table with its log before it changes
anything, and no position stands in for the read of a dead primary. Balances are recomputed from the node's own
transfers. A copy from the primary converges only under row logging.

## Wrong guesses

- The binary log library looked sufficient. It lacks MariaDB's compressed events, its own queries failed under
  `max_join_size=1`, and it could not read older files after `binlog_checksum` changed. It is now only the transport.
- Reporting the replica's flag as observed made all six `pause` rounds inconclusive, because a node outside the term's
  replica set has it off.
- Adding a required option only where the value differed let a node restart writable: `super_read_only`, which is
  replaced, had implied `read_only`.
- A `power-cut` round ended as `no_primary` with two healthy replicas. The manager had been killed after its fence stopped
  the receivers and before it stored term 2, and its successor took that state for set-up. A replica now stores the term first.

## Check of the safe defaults

Three varied rounds of each of 19 presets on both servers, with 4 clients at 50 writes/s on a busy machine, gave 102
`zero_loss` rounds of 114 and no report of missing rows. One MariaDB round lost a write when a restarted replica dropped its
relay log. Eleven were inconclusive: five had too few acks before the fault, four stalled a replication link that was
idle, and in two a `disk-stall` behind a cut link caused no failover.
