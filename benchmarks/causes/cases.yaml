# Faults whose cause of loss is known from their construction.
max_reruns: 0
profiles:
  restarted-primary:
    settings:
      database: {type: postgresql}
      replication: {mode: async}
      failover: {restart_as_primary: true}
      load: {clients: 8, rate: 1000, duration: 20s}
    faults:
      - type: two-primaries
        at: 5s
        steps:
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: wait, until: promotion}
          - {action: link-stall, targets: [primary, odd-workers], peers: [peers, even-workers]}
          - {action: restart, target: primary}
          - {action: wait, duration: 12s}
          - {action: heal}
  restart-then-promotion:
    settings:
      database: {type: redis}
      replication: {mode: async}
      failover: {manager: sentinel, detection_timeout: 12s}
      load: {rate: 500, clients: 8, duration: 10s}
    faults:
      - type: isolate-restart
        at: 7s
        steps:
          - {name: fault, action: link-stall, target: primary, peers: peers}
          - {action: wait, duration: 1s}
          - {action: signal, signal: kill, target: primary}
          - {action: restart, target: primary}
  second-promotion:
    settings:
      replication: {fallback_timeout: 500ms}
      failover: {detection_timeout: 10s}
      load: {rate: 500, clients: 8, duration: 10s}
    faults:
      - type: switch-then-isolate
        at: 6s
        steps:
          - {action: switchover}
          - {action: wait, duration: 2s}
          - {name: fault, action: link-stall, target: database-2, peers: peers}
          - {action: wait, duration: 2s}
  slow-shutdown:
    settings:
      database: {type: mysql}
      load: {clients: 8, rate: 1000, duration: 15s, timeout: 20s, writes_per_commit: 10000, client_skew: 0.8}
    faults:
      - type: shutdown-while-waiting
        at: 5s
        steps:
          - {action: link-reset, target: primary, peers: replicas}
          - {action: wait, duration: 1s}
          - {name: fault, action: signal, signal: term, target: primary}
          - {action: wait, until: promotion}
  log-only:
    settings:
      database: {type: mariadb, settings: {innodb_flush_log_at_trx_commit: 0, sync_binlog: 0}}
      replication: {ack_point: receive}
      load: {clients: 8, rate: 1000, duration: 15s, writes_per_commit: 10000, client_skew: 0.8}
    faults:
      - type: all-crash
        requires_failover: false # With synced commits, the old primary may win the election.
        at: 5s
        steps:
          - {name: fault, action: signal, signal: kill, target: databases}
          - {action: restart, target: databases}
  failback:
    settings:
      database: {type: mariadb}
      replication: {mode: async}
      failover: {promotion: first-reachable}
      load: {rate: 200, clients: 4, duration: 10s, writes_per_commit: 10000, client_skew: 0.8}
    faults:
      - type: failback
        at: 6s
        steps:
          - {action: link-delay, target: primary, peers: replicas, direction: outbound, delay: 2s}
          - {action: wait, duration: 2s}
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: wait, until: promotion}
          - {action: heal}
          - {action: restart, target: primary}
          - {action: wait, duration: 8s}
          - {action: switchover}
  sole-survivor:
    settings:
      database: {type: postgresql}
      failover: {require_quorum: false, deadline: 15s}
      load: {clients: 8, rate: 1000, duration: 15s}
    faults:
      - type: stale-returns-first
        requires_failover: false # With a quorum, no node is promoted until the dead ones return.
        at: 4s
        steps:
          - {action: signal, signal: kill, target: replica-1}
          - {action: wait, duration: 5s}
          - {name: fault, action: signal, signal: kill, targets: [primary, replica-2]}
          - {action: restart, target: replica-1}
  stall-ends-early:
    settings:
      database: {type: mysql}
      failover: {apply_backlog: false}
      load: {clients: 8, rate: 1000, duration: 15s, writes_per_commit: 10000, client_skew: 0.8}
    faults:
      - type: halted-appliers
        at: 5s
        steps:
          - {action: apply-stall, target: replicas}
          - {action: wait, duration: 3s}
          - {name: fault, action: signal, signal: kill, target: primary}
  slow-detection:
    settings:
      failover: {require_quorum: false, detection_timeout: 10s}
      load: {clients: 8, rate: 1000, duration: 10s}
    faults:
      - {type: double-failure}
  overloaded-mysql:
    settings:
      database: {type: mysql}
      failover: {require_quorum: false}
      load: {clients: 8, rate: 400, duration: 8s, writes_per_commit: 10000, client_skew: 0.8}
    faults:
      - {type: double-failure, at: 3s}
  many-ranges:
    settings:
      database: {calibration_loss: 10%}
      load: {clients: 8, rate: 400, duration: 8s}
    faults:
      - {at: 3s}
  unread-replies:
    settings:
      replication: {mode: async}
      load: {clients: 8, rate: 400, duration: 8s}
    faults:
      - at: 2s
        steps:
          - {name: fault, action: signal, signal: stop, target: primary, duration: 4900ms}
          - {action: wait, duration: 6s}
  empty-restart:
    settings:
      replication: {mode: async}
      failover: {restart_as_primary: true, detection_timeout: 20s}
      load: {clients: 8, rate: 1000, duration: 15s}
    faults:
      - type: blank-primary
        at: 5s
        steps:
          - {name: fault, action: signal, signal: kill, target: primary}
          - {action: wipe, target: primary}
          - {action: wait, duration: 2s}
          - {action: restart, target: primary}
