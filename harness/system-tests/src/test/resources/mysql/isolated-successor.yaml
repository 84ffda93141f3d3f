# The successor has no replica for 2 s, which is less than its semi-sync timeout, and then dies.
database: {configuration: source-flag-everywhere}
failover: {require_quorum: false}
load: {clients: 4, rate: 100, duration: 4s, on_timeout: close}
fault:
  at: 3s
  steps:
    - {name: fault, action: signal, signal: kill, target: primary}
    - {action: link-stall, target: replica-1, peers: replica-2}
    - {action: wait, until: promotion}
    - {action: wait, duration: 2s}
    - {action: signal, signal: kill, target: current-primary}
    - {action: wait, until: promotion}
