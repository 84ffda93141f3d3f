# Ordinary my.cnf files failed, and invalid ones passed a dry run

**Found by** an independent tester (a model) of the MySQL adapter.

| Line | Symptom | Cause | Fix |
|---|---|---|---|
| `max_connections = 151` with 400 clients | `harness_failed` after three minutes | Only an unstated limit was raised | A lower limit is raised and listed, as is `max_user_connections` |
| `default_time_zone = 'UTC'` | The server did not start | A new server's zone tables are empty | The installation stores the named zone |
| `innodb_log_file_size = 1G` | 0.9 GB estimated, over 3 GB used | The estimate used constants | The inspection reports the buffer pool and the redo log, as `database.sizes` in the recorded settings |
| `loose-rpl_semi_sync_source_wait_point = AFTER_SINC` | A dry run passed | The server only disables the plug-in, and exits with 0 | Any value that the server reports as invalid is refused |
| `max_join_size = 10` on MariaDB | `harness_failed` after three minutes | The primary rejects a replica's `SHOW VARIABLES`, so such a cluster cannot replicate. A trial with 11 ran | Refused by name. On an existing cluster, a receiver that stopped with an error ends set-up at once |
| `innodb_dedicated_server = ON` | The estimate had the default sizes | `--help` omits the automatic ones | They are estimated from the inspecting machine's memory and processors. MySQL 9.6 took 94 of 126 GiB, and a redo log of 2 GiB on 4 processors. The rule for 8.0 follows its manual, untested |

**Tests.** `MysqlInspectionTest`, `AttachedSetupTest.receiverThatStoppedWithAnErrorIsRefusedAtOnce`, and `MysqlRoleTest` for the zone.
Those of the last two rows failed without their fixes.
