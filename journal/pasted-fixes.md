# Each suggested fix, pasted into the user's file

**Problem.** Only Patroni's fix had been pasted into a file and run. `SuggestedFixTest` lets a server resolve a fix, but starts neither the server nor a trial.

**Method.** The cases of `benchmarks/pasted_fixes.py` come from reading the three `*LossCauses` classes and the shared diagnosis, so that each setting that they can name appears in one.
A case loses writes with an unsafe file, and appends the report's lines to it. It then starts the server on that file without lossmeter, and repeats the trial with the
report's trial settings. All ran as the user `nobody`, with one round at 30 writes a second (1,000 for the aborted copy), on 95ab930d or, for the nine that ran later, with the fixes ffe2683e and 55c8c880 added.

| Server | Cases | Lost before | Pasted settings |
|---|--:|--:|---|
| MySQL 9.6 | 11 | 1 to 452 | `plugin_load_add`, both semi-sync flags, the timeout, the wait point, `wait_no_replica`, `sync_relay_log`, `relay_log_recovery`, `sync_binlog`, `innodb_flush_log_at_trx_commit`, `log_replica_updates`, `default_storage_engine`, `read_only` |
| MySQL 8.0.22 | 2 | 74, 92 | The plug-ins, flags, timeout and wait point under their old names, `sync_relay_log` |
| MariaDB 10.11 | 5 | 10 to 81 | The flags, timeout and wait point, `wait_no_slave`, `log_slave_updates`, `sync_relay_log`, `sync_binlog`, `innodb_flush_log_at_trx_commit` |
| PostgreSQL 18 and 14 | 10 | 2 to 216 | `synchronous_commit`, `synchronous_standby_names`, `fsync` |
| Patroni 3.0.2 | 3 | 9 to 80 | `synchronous_mode`, `synchronous_mode_strict`, `synchronous_commit` |
| Redis, Redis 6.2 and Valkey | 8 | 27 to 16,603 | `appendonly`, `appendfsync`, `no-appendfsync-on-rewrite`, `repl-diskless-load` |

In all 39, the plain server started and the second trial was `zero_loss`. The cases also cover the fixes that belong to the clients or the failover tool: `load.on_timeout`, `load.retries`,
`WAIT`, and `failover.toggle_semi_sync`, `apply_backlog`, `promotion`, `require_quorum`, `restart_as_primary` and `manager`.

## What failed first

Six of the first 38 cases did not pass. One was a [bug](bugs/no-replica-wait-without-cause.md). The other five were changed after their results had been read.

- Two cases of a cancelled commit used `split-brain`, which needs a second worker.
- With `sync_binlog=0` fixed, nothing was lost, but the trial was inconclusive: the file had no `read_only`, so the restarted primary acknowledged writes before its election. The fix names `read_only`
  only if such a primary caused the loss. The case's file now has it.
- With `read_only` pasted, nothing was lost, but one link of the case's stall held no bytes. The case now stalls fewer links.
- Wrong guess: Patroni without strict mode loses the writes that its primary acknowledged alone. It promoted no node, and demoted one that a step had promoted. The case now loses cancelled commits instead.

## Not shown

- `synchronous_mode: quorum` needs Patroni 4, which was not installed.
- A remedy without a setting, such as fencing, has nothing to paste. No setting keeps a restarted MariaDB replica's relay log, and the report says so.
- A fix names every unsafe setting, so a case shows that they remove the loss together, and not which one did.
