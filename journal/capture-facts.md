# A capture lists what is harmless

## Problem

A tester built ten kinds of cluster that lose acknowledged writes, and each got `yes` or `zero_loss` from its capture. They had three causes. The capturers looked for a few harmful
values and accepted the rest. They read who confirms commits only on the primary. And a capture switched off the checks of the files beside it.

## Options

| Option | Result |
|---|---|
| One more refusal for each of the ten | Rejected: the tester's reading had already found six more columns and options with the same effect |
| Refuse every fact that is not classified | Rejected: a new column of a later version would stop all trials, although a `no` from them is still true |
| **Refuse what is known to make a trial safer than the cluster, and let anything else that is not reproduced or known to be harmless rule out a `yes`** | Chosen. It uses the existing obstacle `missing_inputs`, which gained a remedy |
| Inspect the files once more without the capture, to keep their checks | Rejected: files alone are refused for things that the capture answers, such as a plug-in from `INSTALL PLUGIN` |
| Give each node two sets of values, and restart it on the files' | Not built. It would turn a `not_yet` into a measured answer, but needs a second set-up path in three adapters, and the remedy is one line in a file |
| Require server files for every `yes` | Needed only for Redis. MySQL and PostgreSQL report each value's origin |

A capture (`capture_version` 2) now has `unreproduced`, `tmpfs_settings`, and each node's `origins`. `RestartCheck` compares the captured values with those that the server's own program
resolves from the files alone. Version 1 still runs, and cannot give a `yes`.

## Classification

The lists come from the servers themselves: `SHOW GLOBAL VARIABLES`, `SHOW REPLICA STATUS` and `--help` of MySQL 8.0.22 and 9.6 and MariaDB 10.11, `pg_settings` of PostgreSQL 18, and
`CONFIG GET *` and `INFO` of Redis 6.2 and 8.8 and Valkey 9.1. Each adapter's `ReplicationFacts` has the patterns. A name that is in no row rules out a `yes` unless it is at its default.

"Reproduced" means that the trial's server gets the value, and that it must survive a restart. A "harmless" setting is run too, but may differ after a restart.

### MySQL and MariaDB

| Variables | Class |
|---|---|
| Every name with `repl`, `source`, `rpl`, `relay`, `binlog`, `log_bin`, `gtid`, `sync`, `flush`, `doublewrite`, `recovery` or `storage_engine` (MariaDB's `master` and `slave` are translated), unless a later row has it | Reproduced. If the trial's server lacks it, no `yes` |
| `binlog_*cache_size`, `binlog_expire_logs_*`, `max_binlog_size`, `max_relay_log_size`, `rpl_read_size`, `rpl_semi_sync_*_trace_level`, `log_slow_replica_statements`, `log_statements_unsafe_for_binlog`, `log_bin_trust_function_creators`, `session_track_gtids`, `select_into_disk_sync*`, the temporary tables' engines, InnoDB's page-flushing and spin settings | Harmless: sizes, logging and pacing |
| `gtid_executed`, `gtid_purged`, `gtid_*_pos`, `gtid_*_state`, `read_only`, `super_read_only`, `skip_replica_start` | Positions and roles. Refused if a node has GTIDs that their source has not assigned. The flags are reproduced if they come from a start-up source |
| `rpl_semi_sync_source_enabled` | A role, with `failover.toggle_semi_sync`. No `yes` if a primary would restart writable without it |
| `replicate_*_db`, `replicate_*_table`, `binlog_*_db` | Refused unless the captured ones and the files' ones each replicate `schema` |
| `datadir`, `log_bin_basename`, `relay_log_basename`, InnoDB's three directories | Refused on a tmpfs |
| `init_connect`, `init_replica`, `init_file` | Checked as in a file. No `yes` for other SQL, or for an `init_file` that no listed file names |
| `server_id` | Refused if two nodes share it. No `yes` if they would after a restart |
| `wsrep_on`, `group_replication_group_name` | Refused |
| The other addresses, paths, accounts and keys of `IsolatedOptions` | Harmless |
| The options `init-rpl-role` and `debug-no-sync`, which are no variables | Reproduced from the status: `Rpl_status`, and `Syncs` = 0 |

| Columns of the channel | Class |
|---|---|
| `Replica_IO_Running`, `Replica_SQL_Running`, `Source_Server_Id`, `SQL_Delay` | Refused unless both threads run, from the primary, without a delay |
| `Replicate_Ignore_Server_Ids` | Refused if it has a node's ID; otherwise no `yes` |
| `Auto_Position`, `Using_Gtid`, `Parallel_Mode` | Reproduced with GTIDs and the variable's mode; otherwise no `yes` |
| `Replicate_Do_Domain_Ids`, `Replicate_Ignore_Domain_Ids`, `Skip_Counter`, `Until_*` | No `yes` |
| Names, addresses, TLS, log files and positions, GTID sets, lag, thread states, last errors, counters | Harmless: identities and positions |
| `Connect_Retry`, `Source_Retry_Count`, `Slave_heartbeat_period`, `Max_relay_log_size` | Harmless: they decide when a replica reconnects, and a disconnected one confirms nothing |

The semi-sync status gives each node's clients, and whether the primary has fallen back. Its other entries are counters. In the rest of the status, `Innodb_redo_log_enabled` = `OFF` and `Slave_skipped_errors` above 0 rule out a `yes`. `REPLICATION CLIENT` cannot read
`performance_schema.replication_applier_configuration`. Its privilege, row-format and primary-key checks stop an applier with an error, which `Replica_SQL_Running` shows.

To find the variables whose origin is wrong, a file set every variable to its own value. Among those that still reported a compiled origin, the storage engines, isolation level, time zone,
`autocommit`, server character set and collation, `lc_time_names` and `slave_parallel_mode` are always captured. The rest are read-only or have no option.

### PostgreSQL and Patroni

| Fact | Class |
|---|---|
| Every parameter with `wal`, `sync`, `commit`, `checkpoint`, `recovery`, `standby`, `replica`, `slot`, `archive`, `full_page`, `ignore_` or `zero_damaged`, unless a later row has it | Reproduced. No `yes` with `pending_restart` |
| `log_*`, `track_*`, `debug_*`, `enable_*`, `checkpoint_*`, `min_wal_size`, `max_wal_size`, `archive_timeout`, `commit_delay`, `commit_siblings`, the WAL's buffers, compression, recycling and summaries, `recovery_prefetch`, `max_standby_*_delay`, `hot_standby_feedback`, the logical workers' limits | Harmless: sizes, pacing, logging and queries |
| The addresses, paths and commands of `PostgresqlFormat`, and extensions' parameters | Harmless. A recovery target, and a library that distributes writes, are refused |
| `data_directory` and tablespaces | Refused on a tmpfs |
| `pg_stat_wal_receiver`, and the primary's `pg_stat_replication` | Refused unless each standby streams from the primary, and the primary's names match enough of them |
| Other senders and inactive slots, on any node; Patroni members that are not captured | Refused if any node's names, or strict mode's `*`, can select them. A node's own slot is a role |
| A name in `synchronous_standby_names` that is no node's | Refused as in a file. If it may be the primary's own future name, no `yes` without `standby_names` |
| `synchronous_standby_names` under synchronous mode | A role, unless it overrides Patroni's file, which is refused. No `yes` if the leader awaits fewer standbys than the mode implies |
| An unlogged table, a login trigger, a database that the account cannot read | No `yes` |
| A paused replay, the tag `replicatefrom`, a dynamic key that is neither applied nor an address, path, account or command | No `yes` |

`pg_monitor` cannot read `pg_file_settings`, so an edit that was never reloaded shows only in the listed files. No `yes` would be possible if that counted as an unread fact.

### Redis, Valkey and Sentinel

| Fact | Class |
|---|---|
| Every parameter with `repl`, `append`, `aof`, `rdb`, `save`, `maxmemory`, `shutdown`, `propagation` or `import-mode`, unless a later row has it | Reproduced. The files must have the same value |
| `*cpulist`, `rdbcompression`, `aof-timestamp-enabled`, `maxmemory-samples`, `maxmemory-eviction-tenacity`, `slot-migration-*`, `watchdog-period`, and the addresses, paths and accounts of `RedisFormat` | Harmless |
| `dir` with `appendonly yes`; `cluster-enabled` | Refused on a tmpfs; refused |
| `role`, `master_link_status`, `master_replid`, `connected_slaves` | Refused unless each replica follows the primary, and nothing else does |
| `master_host` and `master_port` that differ between replicas, `master_sync_in_progress`, `master_failover_state`, `aof_enabled` 0 with `appendonly yes`, an `aof_*_status` or `rdb_*_status` other than `ok` | No `yes` |
| Offsets, backlog and buffer sizes, link times, sync attempts, and copies of parameters | Harmless: positions and counters |
| Sentinel's quorum and three timing options | Reproduced. The other options come from `sentinel.conf` |
| Sentinel's `flags` for the primary and each replica | No `yes` unless it reaches all of them, and lists no other |
| `databases` that differs between nodes or from the files, `unexpected_error_replies` above 0 | No `yes` |

## Cost

An inspection with a capture and files resolves the files once more: about 5 runs of `mysqld --help` or one short-lived Redis for each node, or one `initdb`.

## Healthy clusters

Each of these was started with the vendor's programs, captured as the manual says, and listed with its server file. One trial of `kill-9` then gave `yes` at a bound of 99%:

- MySQL 9.6 and 8.0.22, with the source flag only on the primary, and MariaDB 10.11
- PostgreSQL 18 and 14, and Patroni 3.0.2 in strict mode
- Redis 8.8 and 6.2 under three Sentinels
