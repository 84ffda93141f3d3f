# The manager has no quorum and promotes no node until the dead ones return.
seed: 1
load: {clients: 4, workers: 1, rate: 200, duration: 12s, keys: 40, timeout: 1s}
failover: {detection_timeout: 1500ms, deadline: 10s}
fault:
  count: 2
  requires_failover: false
  steps: {name: fault, action: signal, signal: kill, targets: [primary, replica-1]}
