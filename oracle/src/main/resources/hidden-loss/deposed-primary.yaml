# Expected: only the acks of the first primary are lost. It outlasts its successor, but is never elected again.
seed: 1
replication: {mode: semi-sync, fallback_timeout: 1s}
failover: {detection_timeout: 2s, deadline: 15s}
load: {clients: 4, rate: 400, duration: 10s, keys: 50, timeout: 1500ms}
fault:
  at: 6s
  steps:
    - {name: fault, action: link-stall, targets: [primary, odd-workers], peers: [peers, even-workers]}
    - {action: wait, until: promotion}
    - {action: wait, duration: 5s}
    - {name: second, action: signal, signal: kill, target: current-primary}
    - {action: wait, duration: 2s}
    - {action: signal, signal: kill, target: primary}
    - {action: restart, target: "targets-of:second"}
    - {action: wait, until: promotion}
