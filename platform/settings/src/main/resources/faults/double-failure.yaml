# The primary and the only up-to-date replica die. That replica returns after failure detection.
- {name: lag, action: link-stall, target: primary, peers: [${lagging_replicas}]}
- {name: fall-behind, action: wait, duration: 1s}
- {name: fault, action: signal, signal: kill, targets: [primary, "${leading_replica}"]}
- {name: hold, action: wait, duration: "${fault.duration:-${past_detection}}"}
- {name: restart, action: restart, target: "${leading_replica}"}
# Under safe settings the built-in database gives restarted nodes no vote, and waits for the primary.
- {name: promotion, action: wait, until: promotion, duration: "${quorum_wait}"}
- {name: restart-primary, action: restart, target: primary${unless_promotion}} # after ${quorum_wait}
