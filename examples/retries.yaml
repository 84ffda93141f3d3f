# Retries lose writes despite synchronous_commit=on. The primary restarts while its commits wait for a
# standby. Each retry then finds its own row and counts as saved, although no standby has that row.
database: {type: postgresql}
failover: {restart_as_primary: true, detection_timeout: 6s}
load: {workload: transfer, retries: 3, clients: 8, rate: 200, duration: 4s, on_timeout: close}
fault:
  type: restart-then-failover
  at: 3s
  steps:
    - {name: fault, action: link-stall, target: primary, peers: replicas}
    - {action: wait, duration: 500ms}
    - {action: signal, signal: kill, target: primary}
    - {action: restart, target: primary}
    - {action: wait, duration: 4s}
    - {action: signal, signal: kill, target: primary}
