# The primary is cut off from its peers and its clients.
- {name: fault, action: link-stall, target: primary, peers: [peers, clients]}
- {name: hold, action: wait, duration: "${past_fallback}"}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
