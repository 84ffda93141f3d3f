# The MySQL and MariaDB cases of expected.csv.
max_reruns: 1
settings:
  load: {clients: 4, rate: 100, duration: 6s, timeout: 2s}
  fault.at: 5s
  failover: {detection_timeout: 2s, deadline: 20s}
  ledger.quorum_timeout: 10s
faults: [&split-brain {type: split-brain, duration: 4s}, double-failure, cluster-power-cut]
profiles:
  mysql: {settings: {database.type: mysql}}
  mariadb: {settings: {database.type: mariadb}}
  mysql-fallback: {faults: [*split-brain], settings: {database.type: mysql, replication.fallback_timeout: 1s}}
  mariadb-fallback: {faults: [*split-brain], settings: {database.type: mariadb, replication.fallback_timeout: 1s}}
  mysql-async: {faults: replica-lag, settings: {database.type: mysql, replication.mode: async}}
  mariadb-async: {faults: replica-lag, settings: {database.type: mariadb, replication.mode: async}}
  mysql-discard: {faults: apply-lag, settings: {database.type: mysql, failover.apply_backlog: false}}
  mariadb-discard: {faults: apply-lag, settings: {database.type: mariadb, failover.apply_backlog: false}}
  mysql-relay-log-recovery:
    settings: {database: {type: mysql, settings: {relay_log_recovery: "ON"}}}
    faults:
      - &restart-with-backlog
        type: restart-with-backlog
        steps:
          - {action: apply-stall, target: replicas}
          - {action: wait, duration: 1s}
          - {name: fault, action: signal, signal: kill, target: databases}
          - {action: restart, target: replicas}
  mariadb-restart: {faults: [*restart-with-backlog], settings: {database.type: mariadb}}
  mysql-no-wait:
    settings:
      database: {type: mysql, settings: {rpl_semi_sync_source_wait_no_replica: "OFF"}}
      replication.fallback_timeout: 10s
    faults:
      - &replicas-first
        type: replicas-first
        steps:
          - {action: link-reset, target: primary, peers: replicas}
          - {action: wait, duration: 3s}
          - {name: fault, action: signal, signal: kill, target: primary}
  mariadb-no-wait:
    settings:
      database: {type: mariadb, settings: {rpl_semi_sync_master_wait_no_slave: "OFF"}}
      replication.fallback_timeout: 10s
    faults: [*replicas-first]
