# Replication falls seconds behind, then the primary dies.
- {name: lag, action: link-delay, target: primary, peers: replicas, direction: outbound, delay: "${fault.duration:-${past_fallback:-2s}}"}
- {name: hold, action: wait, duration: "${fault.duration:-${past_fallback:-2s}}"}
- {name: fault, action: signal, signal: kill, target: primary}
- {name: restart-primary, action: restart, target: "${required_replica}", trigger: promotion}
