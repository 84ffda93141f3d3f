# A new primary reaches its clients but no replica, and then dies. Exposes commit-before-first-replica.
seed: 1
load: {clients: 10, rate: 1_000, duration: 8s}
fault:
  type: isolated-new-primary
  requires_failover: false
  steps:
    - {action: link-stall, target: replica-1, peers: replica-2}
    - {action: link-stall, target: primary, peers: replicas}
    - {name: fault, action: switchover}
    - {action: signal, signal: kill, target: current-primary, trigger: promotion, offset: 1s}
    - {action: heal, trigger: promotion}
