# The primary sees its replicas disconnect, runs without them, and dies.
- {name: disconnect, action: link-reset, target: primary, peers: replicas}
- {name: hold, action: wait, duration: "${past_fallback:-2s}"}
- {name: fault, action: signal, signal: kill, target: primary}
- {name: heal, action: heal}
- {name: restart-primary, action: restart, target: "${required_replica}", trigger: promotion}
