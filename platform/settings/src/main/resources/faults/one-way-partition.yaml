# One direction between the primary and its peers is blocked. Clients still reach it.
- {name: fault, action: link-stall, target: primary, peers: peers, direction: "${fault.direction:-outbound}"}
- {name: hold, action: wait, duration: "${fault.duration:-${past_fallback_or_4s}}"}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
