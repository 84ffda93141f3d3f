# The replica that has received most has applied least. Its stall outlasts failure detection.
- {name: apply-late, action: apply-stall, target: "${leading_replica}", duration: "${apply_stall}"}
- {name: receive-late, action: link-delay, target: primary, peers: [${lagging_replicas}], direction: outbound, delay: 1s}
- {name: hold, action: wait, duration: 2s}
- {name: fault, action: signal, signal: kill, target: primary}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
- {name: restart-primary, action: restart, target: "${required_replica}"}
