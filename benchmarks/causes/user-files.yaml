# Mistakes in users' files. Run it with --local-config benchmarks/causes/files/local.yaml.
max_reruns: 0
settings:
  load: {clients: 4, rate: 100, duration: 10s}
  fault.at: 6s
faults:
  - type: stall-then-kill
    steps:
      - {action: link-stall, target: primary, peers: replicas}
      - {action: wait, duration: 2s}
      - {name: fault, action: signal, signal: kill, target: primary}
profiles:
  mariadb-file-async: {settings: {database: {type: mariadb, configuration: mariadb-replica-flag-off}}}
  mysql-file-async: {settings: {database: {type: mysql, configuration: mysql-plugin-missing}}}
  mysql-file-fallback: {settings: {database: {type: mysql, configuration: mysql-short-timeout}}}
  postgresql-file-async:
    settings:
      database: {type: postgresql, configuration: postgresql-no-standby-names}
      replication.mode: async
  patroni-file-async:
    settings:
      database: {type: postgresql, configuration: patroni-parameters-only}
      failover.manager: patroni
  redis-file-snapshots:
    faults: cluster-power-cut
    settings: {database: {type: redis, configuration: redis-snapshots-only}, replication.mode: semi-sync}
