# Ordinary my.cnf files failed, and invalid ones passed a dry run

**Found by** an independent tester (a model) of the MySQL adapter.

| Line | Symptom | Cause | Fix |
|---|---|---|---|
| `max_connections = 151` with 400 clients | `harness_failed` after three minutes | Only an unstated limit was raised | A lower limit is raised and listed, as is `max_user_connections` |
| `default_time_zone = 'UTC'` | The server did not start | A new server's zone tables are empty | The installation stores the named zone |
| `innodb_log_file_size = 1G` | 0.9 GB estimated, over 3 GB used | The estimate used constants | The inspection reports the buffer pool and the redo log, as `database.sizes` in the recorded settings |
| `loose-rpl_semi_sync_source_wait_point = AFTER_SINC` | A dry run passed | The server only disables the plug-in, and exits with 0 | Any value that the server reports as invalid is refused |

**Limit.** The estimate does not follow `innodb_dedicated_server`.

**Tests.** `MysqlInspectionTest`, and `MysqlRoleTest` for the zone.
