max_reruns: 1
faults: [{type: replica-lag, at: 2s}]
settings:
  load: {clients: 3, workers: 1, rate: 1000, duration: 6s}
profiles:
  async:
    expect: loss
    settings: {replication.mode: async}
  safe:
    settings: {replication.mode: semi-sync}
  unsynced-mariadb:
    settings:
      database: {type: mariadb, settings: {innodb_flush_log_at_trx_commit: 0, sync_binlog: 0}}
      replication: {ack_point: receive}
      load: {duration: 15s}
    faults:
      - type: all-crash
        at: 5s
        steps:
          - {name: fault, action: signal, signal: kill, target: databases}
          - {action: restart, target: databases}
