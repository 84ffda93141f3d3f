# Half of the workers stay with the isolated primary, for longer than the fallback timeout.
- {name: fault, action: link-stall, targets: [primary, odd-workers], peers: [peers, even-workers]}
- {name: hold, action: wait, duration: "${fault.duration:-${past_fallback_or_12s}}"}
- {name: promotion, action: wait, until: promotion}
- {name: heal, action: heal}
