# Losses that an operator or a failover tool causes while the configured settings stay the same.
max_reruns: 0
settings:
  load: {clients: 8, rate: 200, duration: 10s, on_timeout: close}
  fault.at: 5s
profiles:
  postgresql-changed:
    settings: {database.type: postgresql}
    faults:
      - type: sync-suspended
        steps:
          - {name: relax, action: change-setting, target: primary, setting: synchronous_commit, value: local, duration: 3s}
          - {action: signal, signal: kill, target: replicas}
          - {action: wait, duration: 4s}
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: restart, target: replicas}
      - type: names-cleared
        steps:
          - {name: relax, action: change-setting, target: primary, setting: synchronous_standby_names, value: ""}
          - {action: link-stall, target: primary, peers: replicas}
          - {action: wait, duration: 2s}
          - {name: fault, action: signal, signal: kill, target: primary}
  mysql-changed:
    settings: {database.type: mysql}
    faults:
      - type: timeout-lowered
        steps:
          - {name: relax, action: change-setting, target: primary, setting: rpl_semi_sync_source_timeout, value: 100}
          - {action: link-stall, target: primary, peers: replicas}
          - {action: wait, duration: 2s}
          - {name: fault, action: signal, signal: kill, target: primary}
  sentinel-lagging:
    settings: {database.type: redis, failover.manager: sentinel, replication.mode: semi-sync}
    faults:
      - type: priority-beats-offset
        steps:
          - {action: change-setting, target: replica-1, setting: replica-priority, value: 1}
          - {action: link-delay, target: primary, peers: replica-1, direction: outbound, delay: 2s}
          - {action: wait, duration: 3s}
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: wait, until: promotion}
  operator-lagging:
    settings: {database.type: postgresql}
    faults:
      - type: wrong-replica-promoted
        steps:
          - {action: link-stall, target: primary, peers: replica-1}
          - {action: wait, duration: 2s}
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: promote, target: replica-1}
  valkey-emptied:
    settings:
      database: {type: valkey, settings: {repl-diskless-load: flush-before-load, repl-backlog-size: 16384}}
      replication.mode: async
      load.rate: 1000
    faults:
      - type: kill-during-full-copy
        steps:
          - {action: link-reset, target: primary, peers: replicas, duration: 2s}
          - {action: link-limit, target: primary, peers: replicas, bandwidth: 10000}
          - {action: wait, duration: 10s}
          - {name: fault, action: signal, signal: kill, target: primary}
  redis-emptied:
    settings: {database.type: redis, failover.manager: sentinel, replication.mode: async, load.rate: 1000}
    faults:
      - type: replicas-rebuilt
        steps:
          - {action: signal, signal: kill, target: replicas}
          - {action: wipe, target: replicas}
          - {action: link-limit, target: primary, peers: replicas, bandwidth: 10000}
          - {action: restart, target: replicas}
          - {action: wait, duration: 2s}
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: promote, target: replica-1}
