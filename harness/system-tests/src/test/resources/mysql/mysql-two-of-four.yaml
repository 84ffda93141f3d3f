# Expected: about 300 lost. Commits wait for two of four replicas, and those two die with the primary.
database: {type: mysql, nodes: 5, settings: {rpl_semi_sync_source_wait_for_replica_count: 2}}
replication: {ack_point: receive}
failover: {require_quorum: false, deadline: 10s}
load: {clients: 8, rate: 100, duration: 10s, on_timeout: close}
fault:
  type: three-of-five-die
  at: 6s
  steps:
    - {action: link-stall, target: primary, peers: [replica-1, replica-2]}
    - {action: wait, duration: 3s}
    - {name: fault, action: signal, signal: kill, targets: [primary, replica-3, replica-4]}
    - {action: wait, until: promotion}
