# The replica that has received most has applied least. Its stall outlasts failure detection, but
# must end without a promotion too, because a real server's promotion waits for its applier.
- {name: apply-late, action: apply-stall, target: "${leading_replica}"} # if ${separate_applier}
- {name: apply-late, action: link-delay, target: primary, peers: "${leading_replica}", direction: outbound, delay: 2s} # if ${applies_on_receipt}
- {name: receive-late, action: link-delay, target: primary, peers: [${lagging_replicas}], direction: outbound, delay: 1s}
- {name: hold, action: wait, duration: 2s}
- {name: fault, action: signal, signal: kill, target: primary}
- {name: election, action: wait, until: promotion, duration: "${past_detection}"}
- {name: heal, action: heal}
- {name: promotion, action: wait, until: promotion, unless: promotion}
- {name: restart-primary, action: restart, target: "${required_replica}"}
