# One replica dies before all other nodes, and is the first to return.
- {name: stop-early, action: signal, signal: kill, target: replica-1}
- {name: fall-behind, action: wait, duration: 1s}
- {name: fault, action: signal, signal: kill, targets: [primary, ${other_replicas:-}]}
- {name: restart-stale, action: restart, target: replica-1}
- {name: hold, action: wait, duration: "${past_detection}"}
- {name: restart, action: restart, targets: [${other_replicas}]}
- {name: promotion, action: wait, until: promotion, duration: "${quorum_wait}"}
- {name: restart-primary, action: restart, target: primary${unless_promotion}} # after ${quorum_wait}
