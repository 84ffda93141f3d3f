# The primary's site, with its own workers, is cut off from all other processes.
- {name: fault, action: link-stall, target: primary-site, peers: [peers, clients]}
- {name: hold, action: wait, duration: "${fault.duration:-${past_fallback}}"}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
