# Expected: zero_loss. A restored node replays logged statements, so its balances must match its rows.
database: {type: mariadb, settings: {binlog_format: MIXED, completion_type: RELEASE, sql_mode: ORACLE, autocommit: 0}}
replication: {ack_point: receive}
failover.detection_timeout: 2s
load: {clients: 4, rate: 50, duration: 20s, workload: transfer, accounts: 200, on_timeout: close}
fault: {type: kill-9, count: 3, varied: false}
