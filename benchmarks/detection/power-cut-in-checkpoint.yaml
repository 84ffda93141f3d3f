# Slow disks prolong a checkpoint on every node, and all lose power. Exposes ack-before-fsync-at-checkpoint.
seed: 1
load: {clients: 10, rate: 1_000, payload_bytes: 1_896, duration: 12s}
fault:
  type: power-cut-in-checkpoint
  requires_failover: false
  at: 7s
  steps:
    - {action: disk-delay, target: databases, delay: 500ms}
    - {action: wait, duration: 3300ms}
    - {name: fault, action: power-cut, target: databases}
    - {action: heal}
    - {action: restart, target: databases}
