# The primary gets SIGTERM.
- {name: fault, action: signal, signal: term, target: primary}
- {name: promotion, action: wait, until: promotion}
- {name: restart-primary, action: restart, target: "${required_replica}"}
